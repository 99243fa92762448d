# A short uplink carries fewer votes than would fit

Open, but only for the refusals on under 100 kbit/s (`TestAVoterOnAThinnerLinkStillRefusesRounds`). Since queries became shorter and pings fewer, the voter below gives 91 to 97% of what fits, on four seeds. A [stated rate](../../stated-uplink.md) leaves unused only the twentieth of the link that the node keeps free, which is a tenth of the votes here. Found by a tester of the polls.

## How it showed

A voter that needed 350 kbit/s was given 70% of that, with a queue of 300 ms. That has room for about 49% of its votes. It gave 16 to 30%, and in some runs refused its own polls.

## Cause

The node learned of a full queue seconds late, and then cut its replies to a quarter.

## Fix so far

The link is gauged by pings: see [late-answers](../closed/late-answers.md). The node returns to just under the rate that last filled it, and a lone high reading cuts only a tenth. Four more changes protect its own rounds:

- While its link is strained it draws every 250 ms, not every 750 ms, so that a step's challenges fit in the queue.
- It ignores a repeat that has crossed its reply even if the queue is too full for a reading to be complete. Repeats had doubled the load just when the link filled.
- A proof undoes the latest rise of the usual round trip. One reading of a growing queue could raise that so far that a full queue of 300 ms was never high again.
- The rate grows by only a tenth while a reading shows any queue.

The same voter gave 39 to 43% in four runs, and refused none of its polls. The tester asks for three quarters of what fits, which is 37%. A fifth run, on a machine with a load of about 100, fell just short of that.

The node's own packets were counted as at most half of a link without a queue, and here they take more. At three quarters it gives 85% of what fits in virtual time, for 80% (K82).

**What stays open.** A seventh of the room goes unused, or to pings, repeats and late replies. The node's own bursts fill most of such a queue, so readings are often high while there is room on average. Spacing all packets at the link's own rate should help, but the node knows that rate only in replies, not in bytes. The link is a quarter of what docs/volunteer.md asks for.

A voter on 16 kB/s served again 53 to over 90 s after an outage of 12 s (K72). Since it [times its link](../../timed-uplink.md) that takes 8 to 29 s on six seeds, about as for a node that nobody asks: `TestAVoterOnAVeryThinLinkServesSoonAfterAnOutage`. But with a queue of 1 s and 50 peers, 7 seeds of 40 refuse for 49 s to over 2 minutes. The sampler then fills the link, and the trials' pings take another third of it. b5c0d6b0 held those to a twelfth of the limit, which left 1 seed of 40. But a limit then outlasted a long congestion, and `TestALinkWhoseDelayVariesGetsOverLongCongestion` failed, so it was reverted. A sixth left 2 of 40 and passed that test, and [is now the rule](../../uplink-on-any-seed.md). [Thinner links](k62-leap-halts.md) still stop samples.

**The sampler's own haste was the cause.** A count of packets showed 150 to 190 challenges a second in those runs, on a link that carries 55. Lost challenges looked like dead hosts, which call for more tries still. A voter whose link has no room for its votes now makes its proof at 24 draws a second, as on a full host. In 150 runs on ten seeds it refused for 12 to 18 s. Before, most took 9 to 11 s, but 28 took 33 to 117.

## Tests

`TestALinkThatIsALittleShortIsNearlyUsedUp` wants no refused round, and 85%. It polls by a schedule and by calls, and a seed repeats both. Before these changes one seed of eight refused rounds. Now about one seed in a hundred does, for 7 s after the link has shrunk, and they give 70 to 89% of what fits. `TestOnALinkThatIsTooThinRepliesGiveWayToTheSampler` has seven more links.

## What failed on the way

1. A bucket of 93 ms, filled anew at each reading. Callers that ask on one beat left a third of a low rate unused.
2. Lowering the ceiling at every high reading. The node's own bursts ground it down to half of the link.
3. Lowering it at none that stood alone. Behind a queue of 100 ms the rate then stayed where the sampler lost its draws, and 1 seed of 40 refused rounds. A reading that shows losses now cuts deeper, and none of 100 seeds refuses.
4. Halving the replies while the sampler repeats many challenges ("Try a brake on replies while the sampler loses challenges", 7794724). On that link the median share of votes fell from 79 to 45% of what fits, recovery elsewhere took up to 29 s, and 1 seed of 100 still refused.

# A voter whose delay varies withholds its votes

Fixed. Found by a tester of the core. It came with the uplink's gauge, and b4fec10 does not have it.

## How it showed

22 daemons poll each other over links with no limit and no loss. One voter's round trip grows now and then, as under a download on the same line. With 300 ms added in 2 s of each 3 it gave 8% of its votes, and `status` blamed its uplink. Each withheld vote would have been in time.

## Cause

`poll/uplink.go` took any delay of 200 ms over the usual for a queue of the node's own replies. A delay does not say whose queue it is.

## Fix

[Trials](false-proof-of-overflow.md) have since replaced this first fix, and its costs.

A queue that the node overfills grows until it drops the end of each burst. So the node holds back only with *proof* (`poll/proof.go`): two late readings within 8 s whose last five pings are never answered. One such reading that also lost nine of twelve counts for a second. Total silence never counts for longer, since it may be an outage.

With proof, delay steers the rate as before. The proof ends 15 s after the node has stopped holding back, or when delays begin at rates that differ 2.5-fold, or after 5 minutes. The rate then grows until the link overflows again or carries everything.

| Added to the round trip of a real daemon, for a minute | With a margin of 340 ms | Now |
|---|---|---|
| 300 ms, in 2 s of each 3 | 100% | 100% |
| 500 ms, in 4 s of each 8 | 68% | 100% |
| 600 ms, in 0.4 s of each 1 | 100%, but it blamed its uplink | 100% |
| 1 s, in 5 s of each 7 | 24% | 100% |

## Tests

`TestALinkWhoseDelayVariesKeepsItsReplies` has nine swings. The other tests of `test/uplink/delay_test.go` add loss, hostile peers, outages and congestion. With the margin alone, 600 ms in 2 s of each 3 gave 5% of the votes.

## Cost

- The first cut on a full link comes about a second later, or when a long queue has filled.
- A link that stays too thin, and never overflows by itself, is made to overflow every 5 minutes. In traces such a trial cost some 5 to 10 s of votes.
- While one address floods a link of 1 Mbit/s, the others got 91 to 98% of the votes in 8 runs of 48, and over 99% in the rest.
- A node sends up to 24 pings a second while its link is late.
- A swing of over 1.25 s can't be told from loss, and still costs votes. At the default timeout those of its slow part are late anyway.
- After real congestion see [swings-prolong-holding-back](swings-prolong-holding-back.md).

## What did not work

1. A margin of 340 ms, which narrowed after losses ("Allow a voter's round trip to swing before calling its uplink full"). Wider swings still cost votes, and `TestVotersOnNarrowLinks` failed twice of twice on a busy machine.
2. A proof of 15 s, and four times as long after each trial. The trials took a link with a queue of 4 s from 94% of what fits to about 50%.
3. Ending the proof at any high reading under 30% of the ceiling. A real queue drains for that long, so trial followed trial.
4. Four last pings. With a fifth of the pings lost, one seed of eight found a false proof in three minutes.

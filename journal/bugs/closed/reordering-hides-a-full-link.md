# A full link is not found if packets are reordered before its queue

The slow trials that mended this are deleted, so such a link needs a [stated rate](../../stated-uplink.md). [The open bug](../open/reordered-thin-link-stays-full.md) covers it. Found by the audit's trial `links`, whose own link had that fault.

## How it showed

The voter on 0.6 Mbit/s shed no query, and gave 106 of its 27,908 votes.

## Cause

A [trial](false-proof-of-overflow.md) sends a burst of replies between two pings to each peer, and needs them to reach the queue in that order. The audit delayed each packet by where it went, with up to 70 ms between peers, and only then put it through the modem. So both pings to a peer reached the queue together, and most were 30 to 120 ms apart behind it, where a proof takes 130 ms.

A home's modem is the first hop, and gets the packets in order. With the audit's put first too, at the same rates, queues, losses and limits, the same daemon found its link full within 3 s, and gave 12,466 of 27,701 votes. A voter whose packets took paths that differ by 20 ms, or a queue for each flow, still gave none, and on 0.45 Mbit/s the latter refused nearly all rounds.

The audit's link still reorders on busy cores, since it reads each destination's packets apart before the modem. About half of the trials then time a burst of 150 ms at under 25. In a copy that shaped the daemon's own packets, none that we looked at did. Such timings raised or lifted the limit, which is why `status names the bottleneck` failed in some runs.

## Earlier attempts

After trials whose pings were nearly far enough apart, the node gathered for twice as long, so that more of the queue drained. Behind the old link the proof then took 50 s. It was not kept. Sending the pings well before and after the burst would let a jump of the delay pass for a proof, which is [what trials are there to prevent](varying-delay.md).

fa8c1ca4 needs no timing: it cuts the rate to 70% after four trials in a row that drain a standing queue. The test stayed at no vote, and a shaped link fell from 95 to 84% of what fits. Reordering hides the draining too, since part of the burst overtakes the ping that should lead it. Of 15 trials, one showed the 85 ms that it takes. So nothing in a pause of 217 ms tells this link from a distant one with room. A pause of 650 ms would, but it would make the votes of every distant voter late whenever it is tried.

## Fix

A long pause costs little once no vote makes the default timeout anyway. So after 3 s of pings that take 700 ms, and three trials that timed nothing, the node makes up to four *slow* trials (`poll/slow_trial.go`). Their volleys and their burst leave 217 ms or more apart, so their order holds. The delay must fall in both halves of the pause, by no more than their length. The rate is what was sent between the last two volleys, over the time between their returns, and two such timings must agree.

The usual trials may lower such a limit, but not raise or lift it, until four in a row have timed the link. A slow trial beyond the limit renews or ends it after 45 s.

A voter that needs 1 Mbit/s, on 0.45 and 0.6: the share of the votes that fit, in three minutes from 80 s on.

| Before the queue | Before, 3 seeds | Now, 6 seeds |
|---|---|---|
| In order | All | The same |
| Half of the batches sorted by peer | 26 to 85% | 69 to 95% |
| Three quarters | 0 to 76%, and up to 518 of 720 rounds refused | 68% or more |
| All | None, and up to 689 refused | 65 to 96% |
| Paths that differ by 20 ms | None | 67% or more |
| By 140 ms | None | 72 to 85% |

The audit's thin voter got 79% of its votes, for 29%. No round is refused now. The bound on the delay's fall and the check of the burst came after these runs. With them the two tests below give 74 to 86% on three seeds.

## What failed on the way

- Letting the limit lapse after its minute left 60%, since finding it again takes 10 to 20 s.
- Slow trials for as long as pings were late. Each one's replies made the next one's pings late, and one run gave no vote for a minute. Hence the runs of four.
- One fall of the delay as proof. A delay that swings by a second then limited a link with room.
- A steady fall as proof. A tester gave voters with room a delay like a sawtooth, and they then gave 3 to 6% of their votes. The burst must now slow the fall by about as much as the timing implies, in two slow trials in a row. Those daemons give every vote, and `TestALinkWithRoomIsNotFullBecauseItsDelayFallsSteadily` fails without that.

## Tests

`TestALinkIsFoundFullThoughPacketsAreReorderedBeforeItsQueue` was the expected failure. It wants 70% from 20 s on, and one seed of six gives 66 and 68%. `TestALinkWithAQueueForEachFlowCarriesWhatFits` adds the renewal, and a link that gains room.

## Cost

- Such a link is used less than one in order, and may stay limited for up to a minute after it gains room.
- A voter whose round trips take over 700 ms delays 1.3 s of its replies now and then: at first after 3 s, and in the end every 10 minutes. Behind a queue of 30 ms, with a delay that swings by 600 ms, it gives 99.3% of its votes for 99.6%, and under 99% on two seeds of eight.
- About 190 lines.

# A voter whose uplink has room takes it for full, and withholds votes

Fixed. Trials now [time the link](../../timed-uplink.md), and keep no score. Found by a tester of the polls, in the fixes of [varying-delay](varying-delay.md) and [pings-slip-through](pings-slip-through.md).

## How it showed

30 to 40 daemons poll each other over links with no limit on their rate.

| Fault | Before | Now |
|---|---|---|
| 25% random loss each way | Two voters of five shed 17% of their queries | None shed |
| An outage of 0.4 s about every 2 s | Four of five shed 8 to 46% | None shed |
| 680 or 800 ms added to the round trip, and a tenth of the prefixes ignore pings | 65 to 71% of the votes for 30 s | 100% |
| 800 ms added in 9 s of each 15, and such peers | About 70% | 100% |

## Cause

The node took delay and lost pings for proof that its own replies filled its link. Chance, an outage or a silent peer gives the same signs, and nothing tested whether the replies had a part in them.

## Fix

Only a *trial* proves a link full (`poll/trial.go`). After a high reading the node gathers its replies for 217 ms, and sends them together between two pings to each of 12 peers. Distance, loss and silence treat both pings alike. Only a burst that fills the link makes the second late or lost. Eighteen such pairs are proof, and pairs that fare alike or the other way count against it.

The node holds back exactly while that proof stands, and tries again after half of the time for which it has stood, from 4 to 30 s. The rules for overflows, standing delays, brief proofs, relapses and futile rates are gone.

A second tester found that the trial's own burst overflows a queue of under about 6 kB, whatever the load. With 1 Mbit/s, a queue of 30 ms, a fifth of the link in use and a round trip that swings by 350 to 500 ms, voters gave 72 to 92% of their votes. A policer's burst of 20 packets did the same. So a third ping follows 62 ms after the burst, and a probe counts as proof only if that one too is lost or late (`poll/probe.go`). A short queue with room has drained by then. The same voters now shed nothing, and give 98 to 99% at the default timeout.

Those 62 ms were counted from when the burst was handed to the driver, which spaces it over up to 80 ms. So the third pings of a long burst were lost in the burst itself. Behind a queue of 30 ms with 10% loss, 15 trials of 366 scored a third of a proof or more, and one run of 40 held back. Now the wait counts from when the burst has left, and 2 of 336 do. A retrial keeps the short wait: with the long one, a flooded link that is really full gave 97.5% of its votes for 98.4 (six seeds).

## Tests

`test/uplink/queue_test.go` has short queues and a policer. `test/uplink/false_proof_test.go` has heavy loss, frequent outages, slow links and liars. Those of loss and outages, and five of the slow links, shed thousands of queries without the fix. `TestALinkThatIsSlowAndLossyHoldsNothingBack` replaces a test that allowed one spell of holding back.

## Cost

- While readings are high on a link with room, a trial about every 8 s delays 3% of the replies, by up to 217 ms. A vote that is so close to its timeout is lost.
- If such a link then really fills, the first cut can come 8 s later. Recovery from an upload of a minute took 6 to 23 s.
- A trial overfills a link that is full. One of 0.2 Mbit/s with a queue of 1 s carries 51 to 76% of what fits, where it carried 73 to 89%. The others in the tests lose a few points at most.
- A short queue still drops the end of a trial's burst. With callers whose repeats all come within the round trip, trials cost 0.4 to 1.5% of the votes.
- A trial has 36 pings, not 24. Behind a queue of 30 to 70 ms, a link that is really full is proved so up to 2.4 s later, on average. One that is a tenth short behind 50 ms is not proved full at all, and its queue drops the excess. From 100 ms the proof is under 0.1 s later.
- While one address floods a link of 1 Mbit/s, the others got 90 to 98% of the votes in about a quarter of the runs, and more in the rest.

## What did not work

1. Trials at the rate that was already cut. They showed room, and the link filled again and again.
2. A trial every 8 s on a full link. One of 0.2 Mbit/s fell to 40% of what fits.
3. Three trials for a proof, and 145 ms between a pair. The first cut came too late for the sampler in 3 runs of 60, and a real link with a queue of 100 ms refused 25 rounds.
4. Answering the repeats that a trial's own delay brings. They made the next trial's burst three times as large, and proved a link full that was a third used.
5. Trials without a reading between them. A policer that drops the end of a burst then gave a proof, on one seed of 16.
6. A trial every 4 s while the ceiling is very low. Its own queue kept the ceiling there.
7. A third ping after 31 ms. It found short queues full sooner, and gave false proofs in 4 runs of 8 on a link half used, where 62 ms gave 1.
8. Asking the third ping to be 130 ms late, as the second. A queue of 300 ms then took four trials, and 1 seed of 24 refused rounds.

# A reader of WhenDue that keeps missing rounds shares too many peers

Fixed by [stated users](../../stated-users.md). The sections before "The fix" describe dc743fb. Found by a tester who checked a record of clients' rounds. It is what [slow-whendue-repeats](slow-whendue-repeats.md) left.

## How it shows

Among 200 daemons, a loop with a look-ahead of 1.5 s took 400 ms for each round. The pairs among 20 of its rounds shared 4% more peers than chance, where the manual allows 2%. The excess is in rounds 17 to 19 apart. Attackers' share is unchanged.

These are on a simulated clock among 200 nodes. Chance moves each excess by about half a point.

| Look-ahead | Reader takes | Excess, before | Now | Rounds a second, before | Now |
|---|---|---|---|---|---|
| 1.5 s | 400 ms | 3.6% | -0.1% | 2.50 | 1.87 |
| 1.5 s | 330 ms | 1.9% | 2.1% | 3.02 | 3.02 |
| 2 s | 330 ms | 2.5% | 1.6% | 3.02 | 2.17 |
| 3 s | 330 ms | 2.8% | 0.0% | 2.18 | 1.88 |
| 3 s | 600 ms | 2.8% | -0.1% | 1.13 | 0.71 |
| 1.5 s | 1.1 s for every eighth | 3.1% | 3.1% | 2.91 | 2.91 |
| 2 s | 1.1 s for every eighth | 3.7% | 3.7% | 2.90 | 2.90 |

## Cause

A round may be 60 samples ahead of its place (`due_places.go`), so that a short stall costs only the rounds that it misses. A reader that keeps missing three rounds in each look-ahead stays at that limit, and meets its peers again after 17 rounds.

## What was mended

The limit is 40 samples while the reader's last 20 rounds took it over 9/8 of an interval on average. A stall counts as two intervals at most. So a reader that keeps up over any 20 rounds gets the same rounds as before.

Among the daemons, the reader of 400 ms went from 3.9% to -0.6%. The worst of seven readers from 300 to 600 ms now has 1.4%. The worst of 24 simulated slow readers has 2.1%.

## What was left, and what failed

A reader that keeps up on average, but often misses three rounds at once, still has the limit of 60.

A limit of 40 for everybody brought the stalling reader with a look-ahead of 1.5 s to 1.0%. But each stall then also cost it the rounds under way, and it got 2.0 rounds a second for 2.9. A reader that keeps up on average must get every round that is still valid, so that was not kept. A limit of 20 also took 30% from slow readers that were within the promise.

## Cost

A reader that can't keep up gets up to two fifths fewer rounds, also in some cases that were within the promise. With a daemon of an earlier release it pays that for no gain.

## The fix

For a minute after a miss, `WhenDue` has its peers rest long enough that every round which it holds could be missed (`due_misses.go`). The reader that stalls for 1.1 s at every eighth round, 2 s ahead, shares 0.2% more than chance, not 3.7%, and still gets 2.9 rounds a second. The one that takes 600 ms gets 1.66, not 0.71. They cost 41 and 84 draws a second.

## Tests

`TestReaderOfWhenDueThatOftenStallsForASecondSharesNoMorePeersThanIndependentRoundsDo`, `TestSteadilySlowReaderOfWhenDueSharesNoMorePeersThanIndependentRoundsDo` and `TestReaderOfWhenDueThatKeepsUpOnAverageLosesOnlyTheRoundsThatItMisses`.

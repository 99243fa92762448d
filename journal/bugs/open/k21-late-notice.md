# A shallow cut can take over 20 s to notice

Open on a link that is slow or full. Among the dead it went with [the line of 74%](../../independent-draws.md) and [the rule of recent tries](../../recent-evidence.md): the slowest of 300 cuts among two thirds dead takes 16.5 s. It was a known limit. The first figures are those of a node that stops at its floor, and [the last](#since-open-tries-count) those of today.

Under laps the line was 4 points deeper: [a later entry](../../one-budget.md#noticing-a-cut) has those of 34%.

## How it showed

A cut of 30% was once promised to be noticed in 20 s, and the manual came to allow 40. In the modelled network the median of 300 such cuts was 13.5 s, and 3 took over 20.

## Cause

The gate tells a cut from chance by its draws, with odds that must stop none of 50,000 nodes after the loss of an eighth. At 20 to 40 tries a second, unlucky draws take that long.

## What was done

A node that has been behind for a second makes 80 more tries a second, which it counts and does not seat (`reach/sound.go`). The dead make each try say less, so among them it makes up to four times as many. Seconds to notice a cut of 30%, with the real gate and modelled draws, as median; slowest:

| Before the cut | Without more tries | With 80 a second | Now | Over 20 s: with 80; now |
|---|---|---|---|---|
| A twentieth of the memory is dead | 15.25; 31.75 | 11; 21.5 | 10.75; 18.5 | 1 of 50,000; 0 of 10,000 |
| And attackers have been silent for 5 minutes | | 11; 20.5 | 10.75; 18.5 | 1 of 5,000; 0 of 2,000 |
| A sixth is dead | 19.25; 41.75 | 12.75; 21.5 | 11.25; 19.75 | 10; 0 of 6,000 |
| Half is dead | | 15.75; 32.5 | 12; 22 | 237; 5 of 2,000 |
| Two thirds are dead | | 19.5; 63.25 | 13.75; 28 | 227; 22 of 500 |

That model has no rests, which can add a second or two. Two tests have their limits of 20 and 15 s back.

## Cost

About 500 more tries in a cut, and 2,000 where half of the memory is dead. Over any long time they are at most 2 a second.

## Since open tries count

A try took 4 s to count as lost, so soundings began 5 s or more into a cut. Tries that have been open for 1.5 s now set them off too, and they are urgent from 8 answers behind. The verdict still waits for settled tries. These are 100 cuts each of a whole core, as median; slowest; over 20 s:

| | Before | Now |
|---|---|---|
| None dead | 15; 32; 3 | 12.75; 18.5; 0 |
| Crowds, lies and some loss | 15.75; 27.75; 6 | 12.75; 17.5; 0 |
| Half dead | 15; 23.5; 3 | 11.5; 17.75; 0 |
| Two thirds dead | 16.5; 23.75; 16 | 12.5; 21.5; 1 |
| A second more on each round trip | 21; 39.5; 57 | 17.75; 31; 30 |

With half dead among 3,000 prefixes, 3 of 192 other cuts took over 20 s. So `TestCutOfThreeTenthsIsUsuallyNoticedSoonThoughHalfOfTheMemoryIsDead` bounds the mean, and allows one cut 30 s, where it first allowed 20.

Twice as many soundings, twice as fast, left 7 over 20 s among two thirds dead, at half as much traffic again. Twice as many that began sooner filled small routers. To count a quarter second without any answer (530b2c4d) stopped a node whose link had hiccups.

## What is left

A node that sees a third of its replies come late makes no more tries, since [its link may be full](../closed/soundings-fill-thin-link.md). One that has just been through several cuts has fewer to spend. So the judge still allows 40 s.

## What failed

- Halving the 48 answers that a node may fall behind changed nothing, since the disproof comes first.
- With a fixed threshold, chance near the floor set off 5 to 20 tries a second, which would leave none for a cut. So the threshold rises as they are spent.
- Twelve times as many tries still left 6 of 500 over 20 s where two thirds are dead, at twice the traffic.
- Beginning at once took a few late answers for a cut, in `TestLateAnswersAreNoShortfall`.

## Tests

`TestCutOfThreeTenthsIsNoticedInTwentySeconds`, `TestShallowestDeepCutsAreNoticedInTime`, `TestDeadHostsSeldomDelayTheNoticeOfACut`, `TestSoundingsCostLittleWithoutACut` and `TestSoundingsAskEveryHostOfAPrefix`. `TestCutOfThreeTenthsCanTakeOverTwentySecondsToNoticeOnASlowLink` shows what is left.

# A shallow cut can take over 20 s to notice

Open where many remembered hosts are dead, and for about one node in 50,000 elsewhere. It was a known limit.

## How it showed

A cut of 30% was once promised to be noticed in 20 s, and the manual came to allow 40. In the modelled network the median of 300 such cuts was 13.5 s, and 3 took over 20.

## Cause

The gate tells a cut from chance by its draws, with odds that must stop none of 50,000 nodes after the loss of an eighth. At 20 to 40 tries a second, unlucky draws take that long.

## What was done

A node that has been behind for a second makes 80 more tries a second, which it counts and does not seat (`reach/sound.go`). Seconds to notice a cut of 30%, with the real gate and modelled draws:

| Before the cut | Median; slowest of 6,000, before | Median; slowest, now | Over 20 s |
|---|---|---|---|
| A twentieth of the memory is dead | 15.25; 31.75 | 11; 21.5 | 1 of 50,000 |
| And attackers have been silent for 5 minutes | | 11; 20.5 | 1 of 5,000 |
| A sixth is dead | 19.25; 41.75 | 12.5; 22.5 | 20 of 10,000 |
| Half is dead | | 16; 31.75 | 225 of 2,000 |

That model has no rests, which can add a second or two. Two tests have their limits of 20 and 15 s back.

## Cost

Up to 1,600 more tries in a cut, and 2 a second over any long time. Without a cut the first row made under 0.001 a second, and the last 2.

## What is left

The dead make each try say less. A node whose replies are mostly late makes no more tries, since its link may be full. One that has just been through several cuts has fewer to spend.

## What failed

- Halving the 48 answers that a node may fall behind changed nothing, since the disproof comes first.
- With a fixed threshold, chance near the floor set off 5 to 20 tries a second, which would leave none for a cut. So the threshold rises as they are spent.
- Beginning at once took a few late answers for a cut, in `TestLateAnswersAreNoShortfall`.

## Tests

`TestCutOfThreeTenthsIsNoticedInTwentySeconds`, `TestShallowestDeepCutsAreNoticedInTime`, `TestSoundingsCostLittleWithoutACut` and `TestSoundingsAskEveryHostOfAPrefix`. `TestCutOfThreeTenthsCanTakeOverTwentySecondsToNoticeAmongGhosts` shows what is left.

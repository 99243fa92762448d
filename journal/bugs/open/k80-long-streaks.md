# Streaks of over 20 rounds are too common

Open. Found by [measuring them](../../dealing-margins.md#longer-streaks).

## How it showed

At the default pace, streaks of 40 are 3.8 times as common as with independent draws.

## Cause

40 rounds are 800 samples, from 420 seats and the 200 that are drawn meanwhile.

## What was tried

No order of dealing avoids those repeats. 40 draws a second for every node (cf84de62) leave 1.1 times, and [halt weak nodes](k79-dependent-after-a-jump.md#what-was-tried).

## Tests

`TestStreaksOfFortyRoundsAreTooCommon`, expected to fail.

## Cost

None yet.

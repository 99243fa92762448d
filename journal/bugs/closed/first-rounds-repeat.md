# The first 20 rounds after a start met too few prefixes

Fixed. Found by a tester of the record, on 240 daemons.

## How it showed

They held 0.971 to 0.978 of the prefixes of independent rounds, in a launch, at a round trip of 320 ms, or with a tenth of the memory dead. The manual allows 0.98.

## Cause

A node began once 65% of its view was drawn, and the rest was seated only just as fast as a client takes it. Any silent or late draw then made the client meet a seat twice.

## Fix

A node begins at 70%, and draws the rest at the full pace of a start. A proof that has waited for settled tries counts a few more of its open ones, so a restart among dead neighbours still takes 12 s. The mean of 100 modelled restarts:

| Prefixes | 240 | 240, a tenth dead | 2,000 | 2,000, a tenth dead | Seconds to serve, with none dead |
|---|---|---|---|---|---|
| Before | 0.979 | 0.971 | 0.977 | 0.945 | 6.5 |
| Beginning at 72% | 0.984 | 0.975 | 0.979 | 0.954 | 7 |
| Waiting half a second after the proof | 0.993 | 0.988 | 1.000 | 0.980 | 7 |
| **At 70%, and the rest at full pace** | 0.994 | 0.990 | 1.000 | 0.989 | 6.75 |

The daemons were not measured again.

## Cost

A start takes 0.25 to 0.4 s longer.

## Test

`TestFirstTwentyRoundsAreWithinTwoPercentOfIndependentOnes`.

# The usual size drifts if each start sets another cap

Fixed; no release had it. Found by a tester of the operator's tools. It is what remains of [early-map-keeps-usual-size](early-map-keeps-usual-size.md).

## How it showed

Six daemons had an AS map and a shipped floor of 120, and were given the floor 9 by `set-min-prefixes` at each start. The network had 12 prefixes throughout. After twelve restarts their usual sizes were from 7 to 19, and in two runs one and two of them refused. With a shipped floor that gave the same cap, all stayed at 12.

## Cause

A start converts the saved size to the shipped floor's cap by `policy.Weigh`, which gives the buckets that hosts fill on average. `Core.SetRules` converts it back by the buckets that they fill under this start's secret. The two do not cancel, and each start adds to the error. It should be smaller where many buckets are capped, which was not measured.

## Fix

Both use one measure, `Rules.Weigh`.

## Test

`TestSettingAnotherCapAtEachStartLeavesTheUsualSize`, over 60 starts.

## Cost

None.

# In a loss, greedy users stop the node

Fixed. A tester of losses found it on real daemons.

## How it showed

Beside two users of 400 peers a second, a usual one got 25% of its rounds in a loss of 23%.

## Cause

`claimForNeed` adds up claims beyond the cap on draws, and `reportPace` takes the excess for draws that fairness lacks.

## Fix

[The gate now judges only its draws](../../gate-by-draws.md). One set of draws serves all users, and draws beyond it are not counted. The usual user got all its rounds.

## Test

`TestNoCallerCostsAUsualOneItsRoundsOrItsMargin`.

# In a loss of a quarter, single nodes stop by chance

Open. The lab showed it once it judged each node in a loss, and not only their sum.

## How it shows

In `quarter-lost` with 500 nodes, the survivors served 99.3% of their rounds, but 12 of 427 served under 95% of their own. That count includes nodes on poor links, and those from which attackers hide.

Among 125 nodes, so did 30 of 186 processes in `slow-rolling-restart`, whose counts dip under 74%, and one of 12 in `near-the-floor`, which was not traced.

## Cause

Churn hides most of another point, so nodes count hardly more than the 74% that they need. Their counts stray by more than that.

## Why it stays

A least share of 73% stopped fewer, but left [too little margin](../gate-by-draws.md#the-margin).

## Test

`TestLossOfAQuarterIsBorneButCanStopSingleNodes` is expected to fail.

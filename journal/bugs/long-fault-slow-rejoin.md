# In a loss, a long fault uses up the haste that its end needs

Open. A tester of losses found it on real daemons.

## How it showed

After 70 s without a link, in a loss of 24%, five of eight daemons took from 68 to 121 s to serve.

## Cause

`Gate.Close` allows haste for 45 s from the stop, even while the link is down. A pause gives none.

## What was tried

[A gate that judges only its draws](../gate-by-draws.md), which is unfinished.

## Test

`TestNodeInALossCanTakeOverAMinuteToServeAfterALongFault` is expected to fail.

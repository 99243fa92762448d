# A rolling restart halts a network in a bearable loss

Open. A tester of losses found it on real daemons.

## How it showed

48 daemons served through a loss of 21%, under an unconfirmed floor. After a rolling restart all refused.

## Cause

Pressed peers warn. A restarted node heeds them until it has served for 100 s, which it never can, and then warns in turn.

## What was tried

[A gate that judges only its draws](../gate-by-draws.md), which is unfinished.

## Test

`TestNodeThatRestartsAmongPressedPeersCanRefuseWhileTheLossLasts` is expected to fail.

# A rolling restart halts a network in a bearable loss

Fixed. A tester of losses found it on real daemons.

## How it showed

48 daemons served through a loss of 21%, under an unconfirmed floor. After a rolling restart all refused.

## Cause

Pressed peers warn. A restarted node heeds them until it has served for 100 s, which it never can, and then warns in turn.

## Fix

A warned node [asks whether the loss can be borne](../../gate-by-draws.md#warnings), and if so serves as a pressed one. All 48 served again. Pressed peers of 0.7 warn regardless, so the halt remains while they are over a third.

## Test

`TestRestartsAndJoinsAmongPressedPeersServeWithinAMinute`.

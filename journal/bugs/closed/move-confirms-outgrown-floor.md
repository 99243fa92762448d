# The first step of a move confirmed an outgrown floor

Fixed. Found by a tester of [the check of confirmations](blind-node-confirms-low-floor.md).

## How it showed

20 daemons counted 38 prefixes in both families, and required 31 by their usual size. The census advised a move to IPv4 with two floors of 16, and the manual's command published that without force. All then required 16, and in an even split all 20 served. Now none does.

## Cause

Given both floors, `network set` confirmed both. But the census advises a move just when no right floor suits hosts with only IPv4, so the old unit's floor is then too low by design. And `publish` checked a confirmation only at a node of the file's own unit.

## Fix

A move that begins keeps the old unit's date, unless it lowers that unit's floor. Each node checks the floor and date that it would itself go by, so an exemption is gone.

## Tests

`TestNoStepOfAMoveConfirmsTooLowAFloorAtANodeThatHasNotMoved` fails without either half.

## Cost

A move that lowers the old unit's floor to under 70% of its count is now doubted. Giving only the new unit's floor keeps the old one.

## What failed

At first (d6d94ebc) no first step confirmed the old floor. A tester of that found that after a loss the census advises a move with a lower floor, which then ended no halt, even if forced.

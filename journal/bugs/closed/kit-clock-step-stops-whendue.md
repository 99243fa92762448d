# After the test kit's `clock-step`, `WhenDue` is silent

Fixed. Found by a tester of the connectors.

## How it showed

From 10 to 40 s after a step of a minute, 24 nodes got no round from `WhenDue`, and 2,888 from `Stream`.

## Cause

A node dates its rounds by its `Config.WallClock`, which the kit steps. `WhenDue` compared those dates with `time.Now`.

## Fix

It asks an embedded node for its date. As a round comes it notes how far off that is, and waits by `time.Now`.

## What failed

Comparing `DueAt` with the node's date throughout. After a step back, the rounds that were held were a minute away and held up the rest: 840 rounds of 2,880. Outside virtual time a date carries a monotonic reading, which hides that.

## Test

`TestEveryWayOfAskingIsServedAgainAfterAStepOfTheDate`.

# Forged pings can mislead a home whose router changes its port

Fixed, once about nine tenths of a network have upgraded. It was what remained of [stranger-picks-port](stranger-picks-port.md), and was shown only in a model.

## Cause

A packet does not show at which of a router's ports it came in, and a ping is not signed. So one who kept forging pings from over half of a network's addresses could move the home to its closed port.

## Fix

The request already has a secret, which is the peer's cookie. The ping now returns a hash of that, in a field that was unused. It is a hash since a ping can go to a third party.

Earlier releases return none, so peers declare it in their lists, and a home demands it while over two thirds of its latest lists do. A tester showed that chance lifts that too often where only three quarters have upgraded. Passing over the pings without it would not do: a forger could then hide every honest peer that stays away, and leave the count to the attackers.

## What no rule can tell

Attackers who are all that a new home has ever reached are all its evidence. Its first fair draws undo their lead.

## Tests

`TestForgedPingsDoNotMoveAHome` and `TestAHomeFindsItsForwardedPortAtEveryStageOfAnUpgrade`. `TestAStrangerAtTheForwardedPortMakesNoOtherReachable` is for a half that a second reader mended earlier.

# Callers can mislead a home whose router changes its port

Open. It is what remains of [stranger-picks-port](stranger-picks-port.md), and was shown only in a model.

## Cause

A packet does not show at which of a router's ports it came in, and a ping is not signed.

- One who keeps forging pings from over half of a network's addresses can move the home to its closed port. So can attackers who are all that a new home reaches, until it has fair draws.

## Why it stays

The ping could return a secret of the request. Earlier releases would send none, so a home must go on counting pings without it, or it would never find its forwarded port among them.

A second reader named a cure that is not built: peers declare that they return the secret, and a home demands it only of those.

That reader also mended the other half of this bug, in which a stranger at the forwarded port had `status` call the closed one reachable. It now says unknown while the other port leads (`TestAStrangerAtTheForwardedPortMakesNoOtherReachable`).

## Test

`TestForgedPingsDoNotMoveAHome`.

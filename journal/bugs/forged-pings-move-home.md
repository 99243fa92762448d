# Callers can mislead a home whose router changes its port

Open. It is what remains of [stranger-picks-port](stranger-picks-port.md), and was shown only in a model.

## Cause

A packet does not show at which of a router's ports it came in, and a ping is not signed.

- One who keeps forging pings from over half of a network's addresses can move the home to its closed port. So can attackers who are all that a new home reaches, until it has fair draws.
- A stranger at the forwarded port can have `status` call the other reachable, until the home has moved or a knock has come to the first.

## Why it stays

The ping could return a secret of the request. Earlier releases would send none, so a home must go on counting pings without it, or it would never find its forwarded port among them.

`status` could call no changed port reachable. That would take the answer from every home whose changed port is open, to spare a few a wrong one for half a minute.

## Test

`TestForgedPingsDoNotMoveAHome`.

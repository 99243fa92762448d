# One host shut every other out of the metrics port

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Beside 230 busy connections of one host, 0 of 6 probes of `/healthz` from another were answered.

## Cause

Kept connections never gave up their places, and once that host's line was full the accept loop waited for a spot in it.

## Fix

No connection is kept, and joining a line never waits: a full one loses its oldest. 6 of 6 probes are answered.

## Test

`TestCrowdThatOverflowsItsLineKeepsNobodyOut`, `TestStrangersGetOneCallOnAConnection`.

## Cost

A host with over about 220 connections at once has some closed. Many hosts together still share 32 places, of which a stalled one is displaced after 250 ms.

# A gRPC channel that watched health was displaced as if it had stalled

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

At the limit on calls, a channel with a health `Watch` was closed, with its stream of rounds.

## Cause

A call counts as waiting for its client until its handler says otherwise, and those of health and reflection never did.

## Fix

They count as busy while they have a place in a room of 32, 16 for a process.

## Test

`TestChannelThatReadsDoesNotLookStalled`.

## Cost

Watches beyond that room are served, and can be displaced as before.

## What failed, or was not built

Exempting all of them would let forgotten watches hold every place for good.

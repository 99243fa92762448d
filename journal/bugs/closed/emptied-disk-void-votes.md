# After an emptied disk, a validator beside a daemon gave only void votes

Fixed in 8c6c1d0. Found by a tester of the chain and the adapter.

## How it showed

It made a new key, caught up and left standby. Its daemon still published the old key, so peers threw away 1,200 of its votes in 15 s. Nothing said so.

## Cause

The validator never compared what its daemon publishes with its own key.

## Fix

It reads the daemon's status every second. If that has another service key, or no service port, it stops with an error that gives the flags for the daemon.

## Test

`TestAValidatorFollowsItsDaemon`.

## Cost

A call of `Status` each second. The port's number is not compared, since a router may forward another.

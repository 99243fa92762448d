# Closing a poller silenced the one that had replaced it

Fixed. Found by a tester of the adapter, beside the fix of [old-poller-withdraws](old-poller-withdraws.md).

## How it showed

Four of 14 real applications attached a second poller with the same `Protocol`, and then closed the first. They gave none of about 1,480 votes, in two runs of two, stayed in the samples, and logged nothing. Closing first lost no vote.

## Cause

A host has one handler for each protocol. `Close` removed it, though it was by then the newer poller's.

## Fix

`Close` hands the protocol to the newest open poller of that host, and removes the handler only if there is none.

By reading, two pollers of a host also share their tag at its connection manager, so one can close a connection that the other uses, which then dials again. That was left: with a tag each, nobody would close a connection that outlasts the poller which opened it.

## Test

`TestTheNewestOpenPollerOfAProtocolAnswers` closes three pollers in three orders.

## Cost

None.

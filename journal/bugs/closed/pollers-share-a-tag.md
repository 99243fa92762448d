# One poller closes the connections that another polls over

Fixed. A lead from a tester of the clients.

## How it showed

In a test, two pollers of one host had polled the same peer. The first was closed, and the second lost its connection.

## Cause

Both protected a peer under one tag. So the first to give it up was told that nobody else wanted that peer.

## Fix

Each has a tag of its own.

## Test

`TestAPollerThatClosesLeavesAnotherItsConnections`.

## Cost

A connection that outlasts the poller that opened it is left to the host's connection manager.

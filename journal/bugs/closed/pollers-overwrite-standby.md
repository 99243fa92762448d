# Two pollers of a daemon overwrite each other's standby

Fixed. It was a lead of a tester of the connectors.

## How it showed

One poller was syncing, and each renewal by the other took the node off standby.

## Cause

Each lease sent its own state.

## Fix

Each sends that of all the node's pollers.

## Tests

`TestANodeIsOnStandbyWhileAnyOfItsPollersSyncs`.

## Cost

None.

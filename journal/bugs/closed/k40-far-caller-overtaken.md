# A near caller keeps a far one retrying

Fixed. Found by reading [the revisions](../../revisions.md#left).

## How it showed

A caller that changed a subject in each of another's round trips made every revision of that one stale.

## Cause

Nothing kept a refused caller its place.

## Fix

A connection that comes back with the revision that it was told, and is still too late, keeps the turn for two of its round trips, up to 2 s. So its third try succeeds, [unless another has just kept it in vain](kept-turns-add-up.md). To keep the turn at every refusal was not built: each call that had been given up would hold the others up.

## Tests

`TestAFarCallerGetsItsChangeInBesideANearOne`.

## Cost

The near caller waits for the far one's round trip. A caller that opens a connection for each try gains nothing.

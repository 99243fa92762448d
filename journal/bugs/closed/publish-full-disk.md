# `publish` confirms a file that it could not save

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

With a full disk and its link down, a node confirmed a change of keys. After a restart it had the old list, and took a file from the replaced key.

## Cause

`Publish` applied the file and then called a save that returned nothing.

## Fix

Check, save, apply. `store.Keeper.ConfirmFiles` writes the new chain, renames it into place, syncs the directory, and only then lets the node apply it. See [publish-slow-disk](publish-slow-disk.md) for the way back.

## Test

`TestPublishConfirmsOnlyWhatItHasSaved`.

## Cost

A node whose disk is full can't publish. It still takes and passes on files from peers.

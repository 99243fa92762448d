# A network forgets a change of keys

Fixed, but for [one case](change-behind-new-list-forgotten.md). Found by a tester of the publishers' tools.

## How it showed

Each node in turn was restored from its key and a recent file. A node that had been off then never got the change, and obeyed the replaced key.

## Cause

A node fetched only files after its own.

## Fix

It also fetches the changes before its local file, the latest first, and gives up after eight peers have none. Each must lead to the keys that it knows. It only passes them on, so a liar's copy can cost a late node a transfer, and nothing more.

## Tests

`TestPeersThatAllStartAfreshFromARecentFileStillHaveEachChangeOfKeys`, `TestAChainTakesIntoItsPastOnlyChangesThatLeadToItsKeys`.

## Cost

Up to eight needless transfers at each start from a file that is not the network's first. A node keeps the first good copy, though a liar may have stripped the old keys' signatures from it.

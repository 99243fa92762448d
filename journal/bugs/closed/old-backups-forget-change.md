# A node does not fetch a change of keys from between two of its files

Fixed. Found by a tester of the operator's tools.

## How it showed

Every node was restored from a state from before a change, with a recent local file. None fetched the change, so a late node obeyed the replaced key.

## Cause

A node looked for missing changes only before its oldest file.

## Fix

It looks for the latest gap among all of them.

## Tests

`TestAChainKeepsEveryChangeWhicheverLocalFilesItIsGiven`.

## Cost

A gap that no peer can fill hides the earlier ones.

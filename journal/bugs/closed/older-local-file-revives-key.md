# An earlier local file erases a saved change of keys

Fixed. Found by a tester of the operator's tools.

## How it showed

A node that had joined from a recent file was given the network's first one in a cut. It dropped all later files, and took a floor from a replaced key.

## Cause

It only passed on the changes that it had fetched for others, and so had no link to its later files.

## Fix

A start or a reload follows those too. Each must pass as a peer's file would, and not by the laxer rule for kept ones.

## Tests

`TestAChainKeepsEveryChangeWhicheverLocalFilesItIsGiven`.

## Cost

A node that has yet to fetch the change, or whose copy a liar has stripped of signatures, still goes back until it meets a peer. It can't tell that reload from the cure of a capture.

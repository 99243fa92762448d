# A file of the same serial undoes the replacement of a key

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

Eleven nodes had replaced a key at serial 2. An everyday file of that serial, with the old list and a higher digest, made all of them trust the old key again.

## Cause

A chain took any higher edition that the list in force approved. Two publishers were on both lists, so their signatures on the old list passed. The same held for a *later* serial that was signed from an old draft, or where the change had not arrived.

## Fix

One function, `Chain.admit`, judges a file from a peer, from `publish` and from the disk. At the serial in force it takes no list that a change has replaced: so a change can win a tie, and lose only to [another change](k29-rival-publishers.md). A later serial has [a rule of its own](old-draft-revives-key.md).

## Test

`TestNoFileWithTheOldListUndoesAChange`: a key replaced, removed or added, by all three routes. `TestAChangeOfPublishersCanWinATieWithAnEverydayFile`.

## Cost

The node that took the everyday file stays apart until both lists sign.

# A key that was dropped by mistake cannot be put back

Fixed. Found by a tester of the operator's tools, in the fix of [rival-undoes-key-change](rival-undoes-key-change.md). No release had it.

## How it showed

Ten daemons took serial 2, which left out one of three publishers by mistake. Six more joined with that as their local file. Serial 3 named all three again, and all three signed it. One of the first ten refused it, even with `--force`. One of the six took it, and `publish` succeeded. The ten then refused serials 3 and 4, and were still at 2 after 70 s. That showed in two runs of two. If serial 2 kept the key, all sixteen reached 4.

The runbook says that the right file with the next serial mends a mistake.

## Cause

Nodes refused a file that named a key which they had seen replaced. What a node has seen depends on the file that it started from, so the rule split the network.

## Fix

A file with a higher `publishers-at` puts a key back at every node. Without it, `publish` asks for that key at every node, whichever file that started from. See [old-draft-revives-key](old-draft-revives-key.md).

## Test

`TestAKeyThatWasDroppedByMistakeComesBackAtEveryNode`.

## Cost

One more line in such a file.

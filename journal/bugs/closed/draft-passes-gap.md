# A node that missed a change of keys takes back a key that it never saw

Fixed; no release had it. Found by a tester of the fix of upgrade-undoes-key-change.

## How it showed

1. Stop a node that has file 1. File 2 adds a key, and file 3 drops it, with `publishers-at`.
2. Install file 3 as that node's local file, and start it.
3. Release a copy of file 2 as serial 4, signed with b4fec10. A rival with the `publishers-at` of file 3 that keeps the key does the same.

That node obeys the dropped key. Nodes that stayed up refuse the file, as does 0fcc0b2. A newcomer whose file has serial 1, after an unsigned one without a serial, takes such a copy too.

## Cause

`admitList` took a chain that starts at serial 1, or before the change, for the whole history. This one is files 1 and 3.

## Fix

A node judges a file by what it undoes only if it has had the file of the serial just before each change. Otherwise it demands a higher `publishers-at`, as before.

## Tests

`TestANodeThatMissedAKeyDoesNotTakeItBack`, and `TestRivalsSettleAfterEverydayFiles` for the other side.

## Cost

Where a node's history has a gap, [rivals stay apart](k29-rival-publishers.md) and [a change that the fifth release signed is missed](upgrade-undoes-key-change.md) again. A gap that no `publishers-at` tells of is [an open bug](unseen-change-old-draft.md).

## What did not work

Keeping the file before every change. Each late node would fetch twice as many, which `TestANodeCatchesUpFromAnyFile` forbids. It is kept only before a change with `publishers-at` that alters nothing else.

# A change of keys that the fifth release signed is lost after one with `publishers-at`

Open. Found by a tester of the signed files. It is what remains of [restart-undoes-key-change](restart-undoes-key-change.md), and needs publishers who sign with both releases.

## How it showed

Nodes of b4fec10 took serial 2, with `publishers-at`, and then 3 and 4 from b4fec10's `sign`. Serial 4 replaced a key. All were upgraded. Those that were given file 2 as their local file fell back to it, a newcomer stuck there, and all five took a file of the replaced key, in two runs of two.

## Cause

b4fec10 does not keep file 3, and straight after file 2 a change without `publishers-at` looks like an old draft.

## What was tried

Asking `publishers-at` only of files that this release has signed. That ends the case, but a node that starts from file 2 then takes [an old draft](old-draft-revives-key.md) that the fifth release has signed: all four cases of `TestAnOldDraftUnderALaterSerialUndoesNoChange` failed. To such a node the two files look alike. Publishers who all upgrade before they first set `publishers-at` meet neither.

## Test

`TestAChangeThatTheFifthReleaseSignedFollowsOneWithPublishersAt`.

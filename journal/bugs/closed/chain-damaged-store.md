# A damaged store crashed the example chain without naming the cure

Fixed. Found by a tester of the connectors.

## How it showed

A validator whose `chain.db` was cut to 20 KB, or had a zeroed tail, died of a segmentation fault or a panic of bbolt.

## Cause

bbolt trusts its pages. The store refused only a file that was shorter than bbolt's first write.

## Fix

`store.Open` compares the file's size with the database's, visits every entry, and parses the pending blocks, all before it writes. It turns a panic or a fault there into an error that says to restore or remove the file.

## Test

`TestADamagedFileGetsAnErrorWithItsCure` cuts and zeroes a file from every third page on. It panics without the fix.

## Cost

A start reads about one page for each block. The contents of final blocks are not checked there, since whoever fetches one does that. A file that is damaged while the validator runs can still crash it, and the next start names the cure.

# An emptied store silently gave the example chain a new key

Fixed. Found as a lead by a reader of the store, and confirmed by a test.

## How it showed

A validator whose `chain.db` had been cut to 0 bytes started as a new one, with another key. One cut to 1 byte got an error that said to restore it.

## Cause

bbolt takes an empty file for a new database, and the check for a file that is cut short left that size out.

## Fix

It gets the same error. A new store is [never empty under its name](first-start-full-disk.md).

## Test

`TestAFileThatIsCutShortGetsAnErrorWithItsCure`.

## Cost

An empty file that b4fec10 left on a full disk must be removed by hand, as the error says.

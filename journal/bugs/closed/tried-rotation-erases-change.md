# Trying a change of keys unsigned erases the earlier ones

Fixed. Found by a tester of [tried-draft-published](tried-draft-published.md).

## How it showed

With its usual file back, a node that was cut off obeyed a replaced key.

## Cause

An unsigned file with other publishers passed for a new first file, which is meant to erase all.

## Fix

One that has a proposal and the next rotation leaves the kept files.

## Tests

`TestTryingAChangeOfKeysUnsignedErasesNoEarlierOne`.

## Cost

None.

## What failed

It missed [a draft that was overtaken](overtaken-draft-erases-change.md), whose fix replaces this one.

# A reload without publishers erases the signed files

Fixed. Found by a tester of the operator's tools.

## How it showed

After a reload with a file without publishers, and one with the first file again, the node obeyed a replaced key.

## Cause

The disk was written from the chain, and each new chain forgot the files that it did not go by.

## Fix

A chain shelves them. A node that follows no publishers does not write the file at all, which replaces a rule of its own for `ignore-publishers`.

## Tests

`TestAWrongLocalFileErasesNoChangeOfKeys`.

## Cost

None.

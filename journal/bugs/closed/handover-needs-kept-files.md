# A damaged state stops a node whose local file is a handover

Fixed. Found by a tester of the operator's tools, in the fix of [edited-handover-starts](edited-handover-starts.md).

## How it showed

A daemon took a file that named a new key, and that only the old key had signed. It was given that as its local file, and restarted well. Its state file `network` was then emptied, and it did not start again. `check` exited 0 for the same settings, with a warning.

## Cause

A signature does not hold its key, so only the keys of the kept files could show that such a file had not been edited.

## Fix

`sign` puts a checksum of the text in the second line, as a comment. A file that fits it is installed. That guards against accidents, as the signature did: whoever can edit a local file can also name a key of their own. `check` now asks what a start would.

## Tests

`TestAHandoverStartsANodeWhoseKeptFilesAreDamaged`, `TestAChecksumInstallsAHandoverAndNoEditOfIt` and `TestCheckRefusesAHandoverFromWhichNoNodeWouldStart`.

## Cost

44 bytes in each signed file. A handover that an earlier release signed has no checksum, and can't be told from an edited one. It still needs the kept files, or the signature of a key that it names.

# A file that is cut very short starts a node at the floor 8

Fixed. Found by a tester of the operator's tools.

## How it showed

With `--private`, a signed file that was cut to 0, 20 or 42 bytes started a node without publishers. So did an unsigned one that was [cut at the end of a line](cut-file-one-signature.md).

## Cause

What was left was good TOML, and a private network has a default floor.

## Fix

An empty `--network-file` is refused, as is any start of a signed file's first line. A file with a serial or publishers gets no default floor.

## Tests

`TestASignedFileThatIsCutInItsFirstLineIsRefused`, `TestNoCutOfANumberedFileGivesTheLeastFloor`.

## Cost

Such a file must now give its floor. A cut that leaves neither a serial nor publishers looked like a whole private file, and is [refused now](cut-plain-file-lowers-floor.md).

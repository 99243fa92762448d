# A comment in an environment file becomes part of the value

Fixed. Found by a tester who tried other projects' public reports.

## How it showed

With `PEERSAMPLE_NETWORK=case  # the main network`, `check` passed, and the node ran alone in a network of that name, beside the signed file of `case`.

## Cause

Docker and systemd know comments only at the start of a line. And a name that differed from the signed file's made the daemon use that file as if it were unsigned.

## Fix

A name that differs from the signed file's is an error, wherever it came from. So is a variable with a `#` after a space, or with a no-break or zero-width space. Joiners, which some scripts need, pass.

## Tests

`TestANameThatDiffersFromTheSignedFilesIsRefusedWhereverItCameFrom` and `TestAVariableWithACommentOrAnUnseenSpaceIsRefused`.

## Cost

A folder with such a name must be given by a flag or in a file.

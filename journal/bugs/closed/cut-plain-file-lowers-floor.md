# A plain file that is cut short lowers the floor

Fixed. It was what [an earlier fix](cut-signed-file-starts.md) had left.

## How it showed

A private file without a serial or publishers that had lost its last line gave the floor 8. In any such file, public too, a cut inside that line made 600 into 60 or 6.

## Cause

What was left was, byte for byte, a file that somebody might have written.

## Fix

No such file is valid any more. A node that has a network file gets no default floor, and a floor in the last line needs its newline.

## Tests

`TestNoCutOfAPlainFileLowersItsFloor` cuts at every byte, for the daemon and the library.

## Cost

An upgrade step for those two kinds of file. A floor from a flag or the node's own settings will do. A private node that has only flags, `--config` or a `Config` without a file keeps the default of 8. So a `--config` without a serial can still lose a floor, as it can any other of the node's own settings.

## What was not built

A node could remember its last file, and refuse one that is the start of it. That would stop no set-up. But a node that has run has its usual size to go by, and it is the newcomer who needs the floor.

# A halted node can take minutes to find the change that joins rivals

Fixed. Found by a chance failure of `TestTheNextRotationCuresAnyHistory`.

## How it showed

In about one run in 60 of one history, a node on the other branch lacked the cure after a minute. One got it after 85 s.

## Cause

It had to skip to the right one of its peer's changes, and guessed: one transfer in three skipped, to a random rotation. A halted node starts about one transfer a second.

## Fix

A further way skips to the peer's last change, which the cure mostly is. A node guesses only once it has refused a file, so plain catching up is no slower.

## Tests

`TestTheChangeThatJoinsRivalsIsFoundSoon`.

## Cost

None.

# A leading zero makes a flag or a variable octal

Fixed. Found by a tester who followed the manual as a newcomer.

## How it showed

`--min-prefixes 0600` gave the floor 384, without a word.

## Cause

The library of flags reads numbers as Go does.

## Fix

Every flag for a whole number, of every command, is decimal.

## Test

`TestALeadingZeroIsNotOctal`.

## Cost

`0x` is refused too.

# A crash under a clock that is behind wipes the usual size

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

A node ran for a second with its clock 400 days behind, and was killed. At the next start its usual size of 29 was 0, and it served among 11 peers.

## Cause

Each start saves the memory, and the next one took the error in its date for time off.

## Fix

That of [a clock that is ahead](clock-erases-usual-size.md).

## Tests

`TestShortRunsUnderWrongClocksChangeNoLaterRequirement` restarts under random errors of up to 500 days, and `TestNoDowntimeLowersTheUsualSize` does so on a real disk. The tester's script passes.

## Cost

The same.

# A complete change of the timer's key needed force once the old timer had run

Fixed. Found by a tester of the operator's tools.

## How it showed

`network rotate --timer` failed at a full disk, and the old timer ran once. `publish rotation-2.signed` then said that it "takes back the confirmation", and `rotate` said to publish that file.

## Cause

A complete change [is judged by what would be in force after it](complete-change-dead-end.md). A replaced timer's files no longer count then, so the date goes back to the change's own.

## Fix

The date of a complete change that has been overtaken is not doubted for being earlier. If more than the timer's steps lie between, its serial is doubted, as before.

## Tests

`TestAChangeOfTheTimersKeyOutlastsThatTimersConfirmation`.

## Cost

The floor and its date are the change's own until the new timer runs, as they were with `--force`.

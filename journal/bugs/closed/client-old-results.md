# The Go client hands a slow reader old results

Fixed. Found by a tester of the polls, and again by one of the core.

## How it showed

Through a daemon, a reader that took 2 s an event got results 18 s old, where the library allows 1.7. With `EachVote` it saw votes of polls that never got an outcome.

## Cause

The client checked only the peers' expiry, and its read buffer hid the lag from the daemon.

## Fix

`client/schedule.go` gives each poll the library's deadline, counted from the earliest that it can have begun. A stream with a stale event is closed and opened again, and each poll of which a vote was shown ends with its result or `ErrExpired`. `Poll` has the same limit.

## Test

`TestSlowReaderGetsOnlyWholeAndFreshResults` and `TestLateResultOfPollIsRefused`.

## Cost

The daemon counts the results that the client drops as seen, so [a slow reader meets fewer peers](slow-reader-repeats.md).

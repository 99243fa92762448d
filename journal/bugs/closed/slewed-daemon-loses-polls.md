# The Go client loses polls while only its daemon's clock is slewed

Fixed. Found by a tester of [the margin](../../ages.md). Such a daemon used to halt anyway.

## How it showed

With the daemon's clocks slow by a twelfth, 307 results came in 90 s, of 330 by that clock. No refusal came.

## Cause

The client dates a poll by its request and the daemon's elapsed time. After 11 s a timely result looks a second late, so it replaces the stream, and drops the open polls.

## Fix

It makes those polls again, as after a step of the date. It does so only for a prompt reader whose stream has lasted 6 s, so that a daemon which is always late is not asked for more.

## Test

`TestAClientLosesNoPollWhileOnlyItsDaemonsClockIsSlewed`.

## Cost

Results still pause for a second each time. The TypeScript client was not changed: by reading it loses the same polls, and yields `expired` for them.

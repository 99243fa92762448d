# A schedule whose first poll is dropped ends with "silent for 10 s"

Fixed before any release. Found by the property of clocks.

## How it showed

At an interval of 16 s, the Go client replaced its stream after a step of the date. The daemon was paused during the new stream's first poll, and the client then called it unreachable.

## Cause

A daemon drops a stale poll without a word. The new limit on silence allowed for that with every poll but the first. The TypeScript client had the same rule.

## Fix

Both wait an interval longer for the first poll too.

## Test

`TestNothingStalePassesOnAnyLinkAtAnyInterval`, in about a third of its runs. None shows it for TypeScript.

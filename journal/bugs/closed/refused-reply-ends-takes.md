# A refused `SetReply` ended calls of `TakeQueries`

Fixed. Found by reading [the fix for late takes](k40-late-take.md). No release had it.

## How it showed

A `SetReply` with `endsTakes` and a stale revision, or none, was refused and yet ended those calls. The manual says that nothing has then changed. The Go client names only calls that it has given up, so it could not notice.

## Cause

The calls were ended before the revision was checked.

## Fix

They end once the reply has been set.

## Test

`TestARefusedReplyEndsNoTake`.

## Cost

If a caller must call again with a newer revision, a late take has that one round trip more in which to arrive.

## What failed

The test first read the revision without taking its turn, which the race detector caught in one of three runs of CI.

## Since

`endsTakes` [is ignored](../../last-change-chooses.md), and the test has gone with it.

# `publish` and `rotate` each point to the other

Fixed. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

A change of keys failed at a read-only disk, and the timer ran. `publish rotation-2.signed` said to run `rotate` again, which said to publish that file.

## Cause

A complete change was doubted like a draft, which can be made again. And it was judged by the old confirmation that it only repeats.

## Fix

A complete change is judged by what would be in force after it. Its overtaken serial is doubted only if more than the timer's steps lie between, and the advice is then to force it and publish again. A change from `rotate --from` sets everything, so it gets that advice too.

## Tests

`TestACompleteChangeOutlastsTheTimersRuns`.

## Cost

Nodes of 0.7.1 lose those steps of the timer until its next file.

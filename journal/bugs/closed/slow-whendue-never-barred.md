# A slow reader of `WhenDue` is served in short spells throughout a loss

Fixed. A tester who checked the record of real daemons found it.

## How it showed

At 23% lost, 36 readers that worked for 2 s on each round went on getting 380 to 520 samples in 5 minutes. Seven passed 15%, at worst 18.4%.

## Cause

`WhenDue` reads its stream at the full pace, and reports its misses seconds later. A stay was judged by what had been dealt, so it seemed to be that of a usual caller who had paused.

## Fix

A stay is judged by the rounds that were used, and one that falls behind with no pause shows [retries](retrying-slow-caller-unfair.md). In the last run 3 of the 36 still got samples in those minutes, and none passed 15%.

Such a reader still gets the three short stays of that open bug. A second tester's readers that work for 10 s got one round from 150 s into the loss on, for five, and 6 of those 24 rounds passed 15%.

## What failed

A second tester broke the first fix twice. A reader that worked for 10 s stopped its stream after 5, and that pause cleared its retries. Now a pause in the first 10 s does not, nor is a stay excused in which most rounds were missed. And a newcomer's first 5 minutes were charged only for the misses that its surplus did not cover, so it was served at any pace. They are now charged for all. That alone changed little: a report counted only up to the samples dealt since the one before, so the rounds that had been held were free (`TestMissesCountThoughTheyFollowAnotherReport`).

## Test

`TestSlowReaderOfAStreamThatRunsAheadSoonGetsNothing`, `TestReaderThatHangsOnEachRoundSoonGetsNothing` and `TestFirstWindowIsNotForAReaderThatMissesNearlyAll`.

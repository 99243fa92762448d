# Attackers choose the rounds that they land in

Fixed in d54bf0f. Found by a tester who checked a record of rounds against the promises.

## How it showed

A tenth of 200 daemons sent their answers together, once in 5.5 s. Their share was fair, but 5.0% of rounds had six or more of them, where independent draws give 0.8%. Only 36% of runs of 20 rounds had no such round, against 86%.

## Cause

That of [timed-answers-bias](timed-answers-bias.md). A seat is dealt soon after it starts and then about every 5.5 s, so seats that start on that beat meet in the same rounds.

## Fix

The same, at the same cost. Afterwards 0.4% of the rounds had six or more, and 92% of the runs had none.

## Test

`TestAnswersOnABeatDoNotBunchInRounds`, at 4 and 20 rounds a second. Without the fix it fails narrowly, and only at 4 (1.7% against 1.6). `TestNoSeatMovesWithItsAnswer` is the sharp test of the cause.

# A poll with single votes gets several outcomes, out of order

Fixed. Found by a tester who checked a record against the promises.

## How it showed

After a step of the date among peers of 0.8.2, 307 of 1,770 polls had several outcomes, and 3,216 votes came after their poll's.

## Cause

A schedule turned a single vote whose peer had expired into a refusal, and left the poll open. [Another fix](../../last-wrong-answers.md#polls-expired-for-26-s-after-a-step-of-the-date) had since removed that script's trigger, and left the fault.

## Fix

Such a vote is left out. The poll's one outcome has the same peer, and so is `ErrExpired`.

## Test

`TestAPollWhoseSingleVoteExpiresHasOneOutcomeInItsTurn` expires votes by steps that are too short to count as such.

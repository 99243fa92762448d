# `status` says "Nothing to do" while two thirds of the votes are lost

Fixed. Found by a tester who followed the manual as a newcomer.

## How it showed

With 8 applications among 21 nodes, a voter got 35% of its votes. The alert for that says to follow the `Next` line, which said that there was nothing to do.

## Cause

The advice never read the counts of votes.

## Fix

It names the share of the last 90 to 180 s if that is under the alert's 85%, with the likely causes.

## Test

`TestOnlyVotesThatWereLatelyMissingAreNamed`.

## Cost

The sentence stays for up to three minutes after its cause.

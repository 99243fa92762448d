# Beside a second user, a caller near the floor has too little margin

Fixed. A tester who checked the record of real daemons found it.

## How it showed

With a fifth on standby, a caller had a margin of 5.9 to 6.0 standard errors if its node had another user, and 6.6 to 7.0 alone.

## Cause

The node drew the larger of what its users claimed and what its reach called for. But over the floor each user is dealt only its own seats.

## Fix

Every claim grows as the usual one does. The margins are 6.6 to 7.0 again.

## Cost

A node with several users draws up to half as much again while it is within three points of its floor, or a sixth are on standby.

## Test

`TestSecondUserTakesNothingOffTheMarginNearTheFloor`.

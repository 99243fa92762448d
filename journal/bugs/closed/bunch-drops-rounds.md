# Bunched rounds of over 32 peers were dropped for a prompt reader

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

With 40 peers, bunches of 4 and no look-ahead, it lost 39 of 80 rounds.

## Cause

Large rounds are written singly, and the server found each one unread microseconds later.

## Fix

A round that is drawn early allows its reader that much more lag. The reader loses none.

## Test

`TestLargeRoundsOfABunchAreNotTakenForABacklog`.

## Cost

None.

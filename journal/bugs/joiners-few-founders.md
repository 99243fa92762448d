# Joiners can't tell a few founders from liars

Open. Found by the developer who fixed joiners-fork.

## How it showed

In a test only. Validators with empty disks, under a floor of less than 84 or with part of the chain, make their own blocks if those that hold the chain have under 15% of the votes, and send no block for 5 minutes. With old disks that time is 20 s, and it is all that they wait before they finalise [a pending block of their own](returners-fork.md), even if the holders send theirs. Joiners also follow liars who have more prefixes than the founders, and another chain. And a crowd that meets the floor by itself builds on what it has, if the founders go away while it catches up.

## Cause

A new validator knows only the genesis and its votes. A tenth that calls a block final and does not send it may be founders behind a broken link, or liars at a launch. The votes are the same in both cases.

## Fix

None can come from votes alone: a joiner that waited for ever would let one liar stop every launch. [The fix for joiners-fork](joiners-fork.md) mends the rest. So does [that for founders who are away](founders-away.md) from the start. A chain that expects to grow that much at once should ship a recent final block with its program, as the example's README says.

## Test

`TestJoinersGiveUpOnFewFoundersWhoSendNothing` shows the first case.

## Cost

None.

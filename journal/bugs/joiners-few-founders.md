# Joiners can't tell a few founders from liars

Open. Found by the developer who fixed joiners-fork.

## How it showed

In a test only. A joiner takes those who hold the chain for liars if they have at most a seventh of the required prefixes, or of its tally in a large network. It then makes its own blocks if they send none for 20 s, or for 5 minutes if its disk was empty. After 20 s it also finalises [a pending block of its own](returners-chance-fork.md), even if they send theirs. Joiners also follow liars who have more prefixes than the founders, and another chain. And a crowd that meets the floor by itself builds on what it has, if it has part of the chain and all holders are away from its start.

## Cause

A new validator knows only the genesis and its votes. A tenth that calls a block final and does not send it may be founders behind a broken link, or liars at a launch. The votes are the same in both cases.

## Fix

None can come from votes alone: a joiner that waited for ever would let one liar stop every launch. [The fix for joiners-fork](joiners-fork.md) mends the rest. So does [that for founders who are away](founders-away.md) from the start. A chain that expects to grow that much at once should ship a recent final block with its program, as the example's README says.

## Test

`TestJoinersGiveUpOnFewFoundersWhoSendNothing` shows the first case, and `TestJoinersTakeARestOfATenthForLiars` the second.

## Cost

None.

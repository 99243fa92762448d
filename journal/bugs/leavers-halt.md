# Validators that left from shared prefixes halted the example chain

Fixed. Found by a tester of the connectors, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real processes, 14 of 48 validators in 24 prefixes left by Ctrl-C. Every prefix stayed, and the chain halted, in two runs of two.

## Cause

They stayed on the roll, so their silence looked like a split.

## Fix

A validator that is leaving ends its votes with a mark, and whoever gets one [no longer misses it](farewell-fork.md). The mark has the form of a block's ID, so the last release takes it for a block that can't be fetched, and counts the rest of the vote. A leaver's prefix still weighs only by those who stay, so leavers lend no side of a split their prefixes.

## Test

`TestValidatorsThatSayTheyLeaveAreNotMissedAndSpeakForNobodyElse` and `TestAVoteSaysThatItsValidatorIsLeaving`.

## Cost

A leaver names at most 23 pending blocks. Only those who poll it see the mark, [which is not all](leavers-unheard.md). Snowball and `voter.py` have no such mark.

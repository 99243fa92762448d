# Validators that left from shared prefixes halt the example chain

Fixed by [finality with certificates](../../finality.md). Found by a tester of the connectors, in the fix of [split-through-prefixes](split-through-prefixes.md).

`TestTwoLyingSignersNeitherForkNorHaltTheChain/leavers-halt` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

On real processes, 14 of 48 validators in 24 prefixes left by Ctrl-C. Every prefix stayed, and the chain halted, in two runs of two.

## Cause

They stayed on the roll, so their silence looked like a split.

## Fix

A validator that is leaving ends its votes with a mark, and whoever gets one strikes it off after 6 to 8 minutes, with no heir. The mark has the form of a block's ID, so the last release takes it for a block that can't be fetched, and counts the rest of the vote.

## What stays

The mark first excused a host at once, which ended the halt that was shown. But a leaver may come back on the other side of a split. So it is missed for those minutes, and they pass only while the rest are enough. After two minutes of a halt the log names `-forget`.

The margin was first given as 28%, which is what nine tenths of a floor of exactly four fifths leave. But a floor is rounded up, and a validator does not count itself. A tester measured 22 to 25% on real processes. Of 48 validators in 24 prefixes, 10 could leave, and 13 could not. A floor over four fifths leaves less. [Replacing validators](replaced-halt.md) has the same margin.

## Test

`TestHostsThatLeaveAFewAtATimeHaltNoChoice` and `TestAVoteSaysThatItsValidatorIsLeaving` hold what is mended. `TestHostsThatLeaveAllAtOnceHaltAChoice` shows what stays.

## Cost

A leaver names at most 23 pending blocks. Only those who poll it see the mark, [which is not all](leavers-unheard.md). Snowball and `voter.py` have no such mark.

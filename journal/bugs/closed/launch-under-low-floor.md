# Joiners launch another chain if the floor is under four fifths

Fixed. Found by a tester of the connectors, in the fix of [launch-without-word](launch-without-word.md).

## How it showed

On real processes, with default settings, no liar and no `-launch`. The founders' validators were killed at five final blocks, and their daemons ran on. Then 48 validators joined. They finalised another block 1, and every founder exited on its return.

- With 21 founders and a floor of 55, which is 79.7% of the 69 prefixes. That is four fifths of the 68 that a census counts, and the census said that it suited. Under a floor of 56 the joiners waited.
- With 22 founders and their own floor of 18, which nobody had raised yet.

## Cause

A joiner took the network to be five fourths of the required prefixes. Under any lower floor it missed some of those who have not voted, and 20 were no reason to wait. A floor draws no warning down to seven tenths. The node's status had the live prefixes right in both runs.

## Fix

It goes by the live count too, and waits if 16 are silent, or if half of the seeds have not voted. [joiners-few-founders](joiners-few-founders.md) has the whole rule.

## Test

`TestJoinersLaunchNoChainUnderAFloorBelowFourFifths`.

## Cost

A launch needs `-launch` if 16 live prefixes do not vote, as where daemons run without their validators, or if half of the seeds do not. So does one among over 120 live prefixes, under any floor. Until then the validators wait, and log why.

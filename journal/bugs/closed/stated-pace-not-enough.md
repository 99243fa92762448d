# A caller that asks at the stated pace stays refused

Fixed; no release had it. A tester who checked the record of real daemons found it.

## How it showed

Among 23 prefixes, two rounds of 50 a second were told that 60 samples would do. And one name that split its 80 samples between `Sample` and `Poll` was refused, although the upgrade step said to pool them.

## Cause

Both refusals were right, and their words wrong. A round that is larger than the network counts only in part, and each method of a name is a user.

## Fix

The pace is stated for rounds of the size that was asked for. The upgrade step names the method too.

## Test

`TestStatedPaceWillDoInRoundsThatAreLargerThanTheNetwork`.

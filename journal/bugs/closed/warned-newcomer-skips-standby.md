# A newcomer that is warned of a loss passes over standby, and gives attackers 16%

Fixed; no release had it. A tester who checked the record of real daemons found it.

## How it showed

The floor was outgrown, a fifth of 60 daemons were on standby, and 13 stopped. A marked tenth got 16.0% of a newcomer's samples.

## Cause

Its peers' warnings made it pressed, but by its own floor it still had a fifth to spare.

## Fix

A pressed node passes over nobody, in its first view or later. In the model that gives 13.0%, for 15.5%.

## Test

`TestNewcomerThatIsWarnedOfALossPassesOverNobody`.

## Cost

Such a newcomer's polls go to peers on standby, as those of the older nodes do.

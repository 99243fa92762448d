# A lone founder's relay never forgets its callers

Fixed. Found by a tester of clocks.

## How it showed

On a simulated clock, after ten days alone, a caller's mention was still used up 30 days later.

## Cause

The relay's clock runs 12,000 times as fast in a lone node. Its set of mentions goes by differences, which overflowed if no caller came for 8.9 days.

## Fix

The set is shown the clock at least once in each of that clock's years.

## Tests

`TestMentionsAreForgottenHoweverLongANodeHasBeenAlone`, over 378 days. [The rest of the core](crowds-after-the-clock-wraps.md) was looked at later.

## Cost

None.

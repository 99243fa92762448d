# A fast reader of `WhenDue` is refused as too slow

Fixed. A tester who checked the record of real daemons found it.

## How it showed

At 23% lost, readers of 83 to 840 samples a second were refused for up to 48 s.

## Cause

After a miss, `WhenDue` had peers rest longer by reporting used rounds as missed, and the node took those off its pace. Each report also wiped out a fast reader's surplus.

## Fix

Longer rests are asked for apart from misses, and up to 15 s of a surplus is kept. On a pipe they differ only in a first byte, so an earlier daemon takes them for misses, as before. None of the tester's six readers is now refused.

## Test

`TestWhenDueReportsNoRoundThatItYieldsAsMissed`, `TestPaceKeepsRestsApartFromMisses` and `TestFastReaderThatIsHeldUpNowAndThenIsServed`.

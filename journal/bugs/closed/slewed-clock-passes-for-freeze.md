# A clock that chrony slews passes for one freeze after another

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

With all its clocks slow by a twelfth, a node stopped every 25 s, and refused 73 of 720 calls.

## Cause

Witnesses are 28 s old, so their clocks had gained 2.3 s. Any gain of over 1.5 s voided all proofs.

## Fix

A check [measures the gain](../../ages.md#the-rule), and up to 2.75 s are added to ages. It is measured again every 12 s until it is gone.

## Test

`TestASlewedClockCostsNoRound`.

## Cost

While the clock is slewed, a sampler sends 26 challenges a second for 23. A clock that is over a tenth slow still stops the node.

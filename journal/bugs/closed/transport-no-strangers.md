# Nodes on a custom Transport send a home neither knock nor stranger

Fixed; no release had it. Found by a tester of the core, in the fix of [restart-opens-closed-nat](restart-opens-closed-nat.md).

## How it showed

Among embedded nodes on a custom `Transport`, a home with a forwarded port was never sampled.

## Cause

Such a node cannot knock, but told its core that it could. A helper that knocks sends no strangers.

## Fix

It tells the core the truth. The home is sampled after 16 s.

## Test

`TestOnlyANodeWithItsOwnSocketOffersToKnock`.

## Cost

None.

# In a small network, standby makes other nodes refuse

Fixed in d54bf0f. Found by a tester of the polls.

## How it showed

Two of ten nodes went on standby, and 3 or 4 nodes then refused for up to 10 s, at 10 draws a second.

## Cause

Peers on standby were passed over until the draws owed 32 seats. The view turned over first, and held 7 prefixes.

## Fix

[Spares](standby-halts-min-distinct.md) count toward the least 8 too. No node refused afterwards, though in that run the 10 draws [counted as 20](k3-few-draws.md), at which the tester had seen no refusal either.

## Test

`TestStandbyCausesNoRefusal`, with two of ten and nine of nine on standby.

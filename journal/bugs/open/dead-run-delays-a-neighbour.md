# A run of dead prefixes can delay a neighbour

Open. Found by running a seeded test on other seeds.

## How it shows

The manual says that a node finds 16 neighbours within 15 s. With a tenth of its memory dead, 1 of about 300 modelled nodes had found only 15 by then. With a third dead it is about one in 40. The last slot comes one call later, which is about 5 s.

## Cause

A slot belongs to the first live prefix in its order, and a call is judged only after 5 s. An empty slot calls two more prefixes meanwhile, so 15 s get past only a short run of dead ones.

## What is left

More calls at once would make it rarer, at more traffic for every start. No number of them ends it, since a run can be of any length. That was not built.

## Tests

`TestSlotsCanTakeOverFifteenSecondsToFillAmongManyDead` is expected to fail. `TestSlotsFillInTimeAmongTheDead` bounds how often and by how much.

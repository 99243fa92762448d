# `Neighbours` never fills for a caller that reads only the first event

Fixed. Found in a trial of the product, by an adapter for libp2p's `Discovery`.

## How it showed

A Go caller read one event each second, and left the loop. It had no neighbour after 90 s, and no error.

## Cause

A slot outlasted its last reader by a minute only if it had been ranked. Slots are ranked in passes half a second apart, and such a reader is gone within microseconds. A call by `curl` lasts long enough.

## Fix

A slot that has been asked for lasts a minute from its last reader, ranked or not. The Go client had no fault of its own.

## Tests

`TestSlotsFillForACallerThatReadsOnlyTheFirstEvent`, and `TestSlotsFillForAClientThatReadsOnlyTheFirstEvent` over a real socket.

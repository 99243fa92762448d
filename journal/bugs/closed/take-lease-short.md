# A call of TakeQueries that waited in vain used up part of its lease

Fixed. A tester of the polls saw it by reading.

The 5 s for which queries are kept for the application ran from the start of a call. One that returned empty after 2 s left only 3, and the standing reply was then given in the application's place.

The call now takes once more as it gives up. That costs nothing.

`TestATakeThatWaitsInVainLeavesAWholeLease` failed without the fix.

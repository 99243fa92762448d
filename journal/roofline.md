# How far the flooded daemon is from its limits

## Problem

The flooded daemon with its stream took 0.76 of db8106c's CPU a sample, and was to take at most 0.75. [Seating on schedule](dealing.md#a-view-that-real-steps-left-short) then added 2.6% more draws.

## The limits

`perf record -g` on 16 daemons of `fullsize`, for 30 s, at 30 µs a sample. A second has 80 samples, 20 handshakes, 370 packets in and 80 out. The limits are arithmetic, from the costs in a hot loop.

| | Share | µs a sample | Limit | What sets it |
|---|---|---|---|---|
| Verifying | 16% | 4.8 | 4.8 | 20 signatures a second in batches, at 19 µs each. It is at its limit |
| Sending | 17% | 5.0 | 2 | The kernel, for each of 80 packets. On loopback a third of it is the delivery |
| Receiving | 14% | 4.1 | 2.3 | The kernel, for each of 370 packets. Four fifths are the flood |
| The stream | 13% | 4.0 | 0.6 | 80 peers as text, and four writes |
| Looking up prefixes | 9% | 2.6 | 0.4 | 200 KB from main memory at each wake-up, at 10 GB/s |
| Saving the memory | 6% | 1.9 | 0.3 | One save falls in the measured time. Later there is one in two minutes |
| Signing, timers, the scheduler and the rest | 25% | 7.6 | 3 | |

So the limit of this protocol is about 13 µs. The kernel and the signatures are over two thirds of that. What lies between is cold caches, spread over hundreds of functions: only one of ours took over 2% by itself.

## Tried

Five builds ran side by side, 16 daemons each, six times. The figures are µs a sample, and each row adds one change to the one before.

| Build | Runs | Gain of that change | Of db8106c |
|---|---|---|---|
| db8106c | 54.3, 47.5, 49.7, 48.6, 48.3, 49.5 | | |
| f516dca without the next two | 42.3, 37.5, 37.9, 37.2, 35.8, 38.2 | | 0.77 |
| The copy for a save is made at its full size, not grown | 39.9, 35.5, 37.1, 36.1, 35.2, 38.3 | 3% | 0.75 |
| **The table is read in order after a rest** (b2b9c92) | 39.2, 34.2, 36.4, 35.9, 34.7, 36.5 | 2%, in all six | **0.73** |
| A bunch of rounds goes in one write (not committed: three lines) | 39.3, 36.1, 37.4, 36.8, 35.2, 36.8 | None, and the slowest 1% of rounds waited 3.8 ms for 1.3 | 0.74 |

A look-up waits for main memory twice, once for the index and once for the entry, and neither can be guessed ahead. Reading all 200 KB in order lets the processor fetch ahead.
It changes no result, so only the benchmark can miss it. By the table above it should have gained 7%. We did not find where the rest went.

## Wrong guesses

- **That the second and third write of a bunch cost as much as the first.** They run on warm caches.
- **That runs in turn could show 2%.** The machine drifted by a tenth between them, and a first set of three showed neither gain. Side by side, all builds drift together.

## Left

Half of db8106c's CPU would be 25 µs. By the limits above, that needs half of the cold-cache cost to go, or fewer handshakes for each sample. Longer rests [lose](resting.md), and fewer draws spend the floor's margin.

# The test of narrow links blamed the voter for a stalled machine

Fixed. The test was wrong. Found by CI (K95).

## Cause

`TestVotersOnNarrowLinks` counts replies within 700 ms of real time, and has 3% of 30 s or 5% of 10 s to spare. While the machine stands still, queries time out on any link. Afterwards the test's callers send all that they owe at once, which is not the load that the limits are for.

## Fix

The limits, links and loads are the same. The test measures its own process's stalls of 100 ms or more. If those add up to over 500 ms while it counts, a case is skipped that misses its share by no more than the votes of twice that time. A refused round or wrong advice fails as before. The three `TestANarrowLink…` of `test/uplink` hold the same limits in virtual time, in every run.

We stopped all of the test's processes at random:

| Stalls | Runs that failed before | Now |
|---|---|---|
| None | 0 of 3 | 0 of 5, and no case skipped |
| Up to 0.4 s, about every 5 s | 1 of 3 | 0 of 5, and no case skipped |
| Up to 0.4 s, a third of the time | 3 of 3 | 0 of 5 |
| Up to 2 s, about every 10 s | 3 of 3 | 0 of 5 |

A machine that starves the daemon and spares the test can still fail it.

In virtual time 20 runs had one trace. Of 40 seeds, one gives just under 97% behind the policer, where the median is 98.7%. Its peers are up to 300 ms away, and the real test's are near.

## Cost

On a machine that stalls, the test in real time can miss a loss of as many votes as twice its stalls hold.

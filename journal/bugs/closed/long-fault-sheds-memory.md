# After a long fault in a loss, a node sets its memory aside

Fixed; no release had it. A seeded test showed it once another change had moved its draws.

## How it showed

At 24% lost, 7 of 30 modelled nodes took 62 to 123 s to serve after 5 minutes without a link. Now the slowest of 60 takes 46 s.

## Cause

After a long absence, a node that lacks prefixes learns the network afresh. It went by its estimate at any one step, which lags behind the link's return and strays by 2 points.

## Fix

The tries since the link's return must also lie 2.5 standard errors under its need.

## Test

`TestNodeInALossServesWithinAMinuteOfEveryFault`.

## Cost

Where the dead hide only a few points more than can be spared, they are shed later.

# Nodes of a /16 with thousands of nodes can go unsampled for over 2 minutes

Open. It was a known limit, which a tester showed in the simulator.

## How it showed

Three of 2,500 nodes in one /16 went unsampled for 131 to 154 s (`lab/sim/testdata/crowd-2500.toml`, seed 7341).

## Cause

A prefix has one share, however many nodes it holds. Each of these was due 9 to 16 samples in 2 minutes, so chance leaves some with none.

## What is left

No fix was tried. For a large enough crowd none can exist, since a larger share for a crowd would be one for fakes too. At this size, nodes would have to agree on whose turn it is.

## Test

`TestChanceLeavesSomeOfAGreatCrowdUnsampled` shows the same shortage with one node and a crowd of 500.

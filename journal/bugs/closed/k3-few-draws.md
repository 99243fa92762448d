# At 5 draws a second, cuts take some nodes over 15%

Fixed. It was a known limit, which a tester showed on real daemons.

## How it showed

With `draws-per-second = 5` and cuts near the floor, 6 of 300 daemons had 5 minutes over 15%. At 20 none had.

## Cause

The floor and the gate leave room for the luck of 6,000 draws in 5 minutes. That setting gave 1,500.

## Fix

A node draws at least 20 a second. Values from 5 are still accepted, and count as 20, so that a node whose file has one starts.

## Test

`TestHandshakesComeAtAnEvenPace` holds each setting to the rate that it gives. The tests of cuts then cover every node.

## Cost

A volunteer has no way to lower a node's traffic or router flows. A node that was set to 5 draws four times as often. The test of router flows held that 5 draws save a third of the flows of 20. That check went with the setting, and its bounds at the default stay. Between 40 and 20 draws the saving is only 14% among 600 nodes, whose number caps the flows.

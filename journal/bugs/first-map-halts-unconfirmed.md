# A first map halts a node whose floor is not confirmed

Open. Found by a reading of the deleted tests (K58, K114). It is what is left of [asmap-restart](asmap-restart.md).

## How it shows

A node has served among 300 prefixes, half of them in one cloud. It gets a map, and has the right floor for that. Three minutes later it still refuses, until the floor is confirmed or `reset-reach` is run.

## Cause

Its usual size was counted without the map, and the map looks like a cut.

## What was tried

32f5efc converted the size by the ratio that the remembered hosts gave. That ratio is wrong [in a cut](map-in-a-cut.md) and [after a visit](map-after-visit-lowers-size.md), and a size that is too low lets a node serve unfair samples. The conversion went with [the buckets](../as-quota.md), and nothing else has been built since.

## Test

`TestAFirstMapHaltsANodeWhoseFloorIsNotConfirmed`.

# A first map halts a node whose floor is not confirmed

Fixed. Found by a reading of the deleted tests (K58, K114). It was what was left of [asmap-restart](asmap-restart.md).

## How it shows

A node has served among 300 prefixes, half of them in one cloud. It gets a map, and has the right floor for that. Three minutes later it still refuses, until the floor is confirmed or `reset-reach` is run.

## Cause

Its usual size was counted without the map, and the map looks like a cut.

## What was tried

32f5efc converted the size by the ratio that the remembered hosts gave. That ratio is wrong [in a cut](map-in-a-cut.md) and [after a visit](map-after-visit-lowers-size.md), and a size that is too low lets a node serve unfair samples. The conversion went with [the buckets](../../as-quota.md).

## Why no conversion of a stored size is safe

Take a node with a usual size of 300, which reaches 150 homes and 150 prefixes of one cloud when it gets its first map. In one world that is the whole network. In another the network has 300 homes, and attackers have hidden half of them bit by bit, and made up the count from the cloud. That is just what a map is for. The node has the same size, hosts and file in both, and gets the same packets. If it serves in the first, it serves in the second, among half of the network, where a hostile tenth has 20%. So it refuses in both until the publishers or its operator give their word. Only a record of which prefixes made up each size could part them. No release keeps one, so this holds for today's stored state. A later format could, and that was not built.

## Fix

No size is converted. A map now comes by [a change on an announced date](../../one-unit.md), with its own floor, and that is the publishers' word: the node forgets the sizes of the former unit. A map that an operator adds by herself comes with no such word, so it still needs `reset-reach`, for the reason above.

## Tests

`TestAFirstMapHaltsNobodyAndCapsTheCloudFromTheFirstRound` and `TestARunningNetworkGetsItsFirstMapAndThenANewerOne`.

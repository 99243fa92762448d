# After a new map or cap, one peer can vote twice in a round

Fixed; no release had it. Found by a tester of clients' records.

## How it showed

Among 78 daemons with a floor of 60, eight were in one cloud. Every node had a standing reply.

1. Six daemons reloaded an AS map that newly named the cloud. Six others had that map already, and got `set-min-prefixes 59`, which lowers the cap from two prefixes to one.
2. Each then streamed polls with `count` and `minDistinct` of 20, for 28 s.

In 18 of the first group's 685 polls, and in 1 of the second's 674, one address and key filled two places and both had its vote. The result said `distinct: 20`. In the second group both places even named the same prefix.

With an unchanged map and a floor of 61 none of 1,357 polls did, and nor did any at b4fec10, which refused for some seconds instead.

It breaks the promises that a round repeats no prefix early, that `MinDistinct` forbids repeats, and that no vote is counted twice. It lasts until the old seats end, up to 26.5 s. A published floor brings it about on all nodes with a map at once.

## Cause

Since [k23-map-change](k23-map-change.md) a node serves on through `Core.SetRules`. That regroups the memory, but the view's holders, successors, guests and spares keep the `prefix.Key` of the old rules. A round compares those keys, so a host that is drawn again under its new key passes for another prefix.

## Fix

`SetRules` gives every peer of the view its prefix under the new rules. None of 673 polls then counted a vote twice.

## Test

`TestNoPeerFillsTwoPlacesOfARoundUnderNewRules`, for longer and for shorter prefixes.

## Cost

One contest of each seat is lost at such a change.

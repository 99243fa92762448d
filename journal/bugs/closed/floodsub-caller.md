# A caller that speaks floodsub counts as the mesh

Fixed. Found by a tester of the connectors.

## How it showed

A stranger subscribed by floodsub at a starting host. `Publish` took it for the mesh, and 0 of 14 honest hosts got the block. Now 14 do.

## Cause

Gossipsub also speaks floodsub, and sends every message to such peers.

## Fix

The host that gossipsub sees neither offers nor accepts floodsub.

## Tests

`TestACallerThatSpeaksFloodsubIsNoPeer`.

## Cost

A program that speaks only floodsub gets nothing.

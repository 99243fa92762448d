# A slow gossip host with few, large blocks brings old ones back

Open. Found by a tester of gossip.

## How it showed

A host on 200 kbit/s that publishes 250 KB every 2 s sends blocks that are over two minutes old. A peer that had one by another way has forgotten it, and delivers it again.

## Cause

[A slow peer's queue](gossip-burst-lost.md) is cut to 32, as long as gossipsub's own. That many large blocks can be minutes of a link. No fix has been tried.

## Test

`TestASlowHostWithFewLargeBlocksSendsNoOldOnes`, expected to fail.

# A large block of the example chain never arrived over a slow link

Fixed in 8c6c1d0. Found by a tester of the chain and the adapter.

## How it showed

At 400 kbit/s a joiner failed at one block of 81 or 163 KB again and again.

## Cause

A transfer had 3 s in all. And catching up and the votes each fetched the same block, at half the rate.

## Fix

Catching up fetches nothing: the votes bring the blocks, and witnesses only finalise those that are held. A block that a majority names gets twice the time after each timeout, up to 48 s, and less again once blocks come quickly. In the tester's case the joiner had all 786 KB 35 s after its start.

## Test

`TestTheTimeForANeededBlockFollowsTheLink`, for blocks that take 4 to 40 s.

## Cost

A slow link wastes its first tries. The least rate is about 35 kbit/s. A block that few name still has 3 s, so a slow validator gets each new block a little later.

## What failed, or was not built

A timeout for lack of progress was not built. A liar that names the true block and trickles it would hold a validator up for as long as it liked.

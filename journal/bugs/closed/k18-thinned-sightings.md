# The judge called two of 50,000 nodes starved on sightings that it knew to be partial

Fixed. The run on a thousand hosts was judged "broken" because two nodes had no reported sighting for 122 s. They were due over 12,000 samples each, and the simulator's longest wait in that scenario is 46 s. The hosts were gone before `settle` could ask them, so whether those two starved can't be known.

## Cause

Each host keeps only the sightings that fit its summary. Those that saw a node are a random few of the hosts, so all can drop it for four turns in a row. The judge took the wait that it then saw, which is only an upper bound, for a breach.

## Fix

Such a node is a suspect, and no failure. While there is one, recovery is "not judged", the run is incomplete, `promises_held` is false and the exit status is 2. `settle` then fetches every sighting of the suspects, and the verdict is exact either way.

A host sees about 600,000 seatings and has room for 15,000, and it can't know which of them the others lack. So a better lottery would only make suspects rarer, and none was tried.

## Test

`TestThinningNeitherAccusesNorAcquits` thins the parts of four hosts to three sizes, with and without a starved node. Without the fix it accuses sampled nodes. The starved node's run never passes: it exits with 2, and with 1 once settled.

## Cost

A starved node on thinned parts is called so only after `settle`. A node that only a lost host saw still counts as starved, since nothing can settle that.

Thinning and `settle` have since given way to [a handover](../../slow-calls.md#no-more-suspects), which is exact.

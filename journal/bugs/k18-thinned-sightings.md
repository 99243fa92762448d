# Two of 50,000 nodes had no reported sighting for 122 s

Open. The judge reported it in the run on a thousand hosts, which were gone before `settle` could ask them for all their sightings. So whether those nodes starved can't be known. They were due over 12,000 samples each, and the simulator's longest wait in that scenario is 46 s.

## Cause

Each host keeps only the sightings that fit its summary. The hosts' lots are evenly spaced, but those that saw a node are a random few of them, so all can drop it for four turns in a row. The verdict is then "broken", with a note that the count is an upper bound. No fix was tried.

## Test

`TestThinningCanMakeAWellSampledNodeLookStarved`: about 20 hosts see each of 5,000 nodes every 30 s, a tenth of that is kept, and 7 waits of 2 minutes appear. Its sizes are not those of the real run.

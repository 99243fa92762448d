# Tests changed with [the price of a start](../price-of-a-start.md)

| Test | Change | Why |
|---|---|---|
| `TestSavesStartWithServiceAndSlowDown`, `TestServingAgainIsSavedAtOnce` | The exact times no longer have a save 5 s after a node begins to serve, and the later ones come 5 s sooner | That save was the replaced rule. It corrected the first one's size, and a size now takes 50 s and is saved when it appears. The saves at once, on a start and on a stop, are still required |
| `TestRestartFindsTheDiskOfThePlan` | The last save before the kill is at 90 s, for 95 | The simulator follows the same schedule |

## A second reading

Both are of a replaced rule, and still demand exact times. A crash in the first 30 s of service now finds the memory with which the node proved its floor, and not the one of 5 s later. A size that grows by a tenth is still saved at once.

# Tests changed for gossip without a backlog

A second reader's verdicts, from the diffs and from six more loads. The decision is [fetching in turns](../gossip-fetches.md).

| Tests | Verdict |
|---|---|
| `TestASlowPeerGetsNoBlockThatOthersHaveForgotten`, and the former expected failures `TestARowOfEverSlowerHosts…` and `TestASlowHostWithFewLargeBlocks…` | Rule replaced: a copy may be minutes late, and is not delivered again (`TestBlocksThatAreMinutesLateComeOnlyOnce`). That counts repeats themselves, which is stricter. It is weaker for a receiver of 0.8.2 or with plain gossipsub, which still forgets after two minutes and is no longer spared late copies |
| `TestASlowHostBringsNoOldBlocksBack` | Rule replaced by `TestAnOverloadedHostCostsOthersNothing…`. The load is 90 s for 450, and the slow host needs half of what plain gossipsub gets, for a quarter of all |
| `TestAHostWithASlowInlineValidator…` | Rule replaced: its case is now compared with plain gossipsub, and may be as late |
| The five on a host's own blocks, and `TestAnRPCThatLeavesBeforeItIsNoted…` | Deleted with the backlog. Weaker by design: an overloaded author loses its own blocks as with plain gossipsub. No test compares those loads, so they were run once, below |
| `TestASlowPeerMissesNoChangeOfTopics…` | Deleted, and nothing replaces its first half. That half still passed when it was run again |
| `TestABurstFromAHostThatIsNobodysNeighbourArrivesWhole`, `TestAHostThatIsNobodysNeighbourLosesNothingInAStall` | Stricter, in that the expected failure must now pass. Weaker, in that a host with one neighbour is given the long queue that was the default. With the defaults it is promised only what plain gossipsub delivers |
| `TestAHostThatIsNobodysNeighbourKeepsUpOnAThinLink` | Stricter: the same load must pass, with all 300 |
| `TestAHostsRequestsDoNotWaitForItsOwnBlocks` | As strict, with both sizes of queue |
| `TestOnlyNeighboursAreAskedForBlocks` | Rule replaced. `TestWhoeverAnnouncesAndSendsNothing…` holds its aim, that callers can delay nothing |
| `joinPlain` dials again | Only makes the baseline stronger |
| `TestACloudThatShowsItsPrefixesInTurn…` | Its limits are unchanged. The expected failure went with the promise, and not by a fix |

`wantAboutAsMany` accepts half of plain gossipsub's count, and any delay. So for an overloaded link no test holds "as much, and as soon within a second". These loads, on the default seed, came close to that, but not within a second:

| Load | Deliveries, ours and plain | The slowest, in seconds |
|---|---|---|
| An author on 200 kbit/s with four neighbours | 1,560 and 1,564 | 18.4 and 17.8 |
| A burst from an author on 40 kbit/s | 18 and 17, of 20 | 186 and 175 |
| An author's burst amid chatter, on 100 kbit/s | 463 and 461 | 153 and 149 |
| Own blocks without an author, to a peer on 200 kbit/s | 499 and 499 | 20.8 and 19.5 |
| An author on 1 Mbit/s with eight neighbours | 1,592 and 1,592 | 18.5 and 20.2 |
| 500 a second, on sound links | 27,000 and 27,000 | 0.16 and 0.12 |

Nothing came twice in any of them.

## A later reading

| Test | Verdict |
|---|---|
| `TestNeighboursOutlastARestartOfTheDaemon` has `ErrClosed` last | Stricter: the mesh must outlast a closed source. `Follow`'s own test lost `ErrClosed` as a passing trouble, since that rule was replaced: `TestFollowEndsWithItsNode` |
| The comparisons skip under `-short` | As strict, since CI runs them whole in another step. That step has no race detector, which still sees the other loads |
| `TestAHostWithAllItsNeighboursIsReadyToPublish` | New and sound: a mesh that is not full within a second fails the publication |
| `wantAboutAsMany` | Replaced by a limit for each load, of which [four are stricter](../gossip-fetches.md#a-second-reading) |

# Tests changed for one way to compare censuses

A second reader's verdicts, from the diff of 0e2054ea. They were read, and not run.

| Tests | Verdict |
|---|---|
| The even split, with a census that does not say what it knows | Rule replaced, and as strict: it allowed a split or doubt, and now demands doubt. Neither lets a floor be lowered |
| `TestCensusOfAHaltedNetwork` | Rule replaced. It holds the split for a whole census, and now expects doubt for one without that part. A person is told less there, but is given no floor |
| The partial split "as from 0.7" | Deleted with its estimate |
| The error for a census from before 0.7 | Only the wording differs. It is still refused, though no longer with the advice to upgrade |
| `TestANodeWithRoomForHalfOfTheNetworkSaysWhatItKnows` | New, and needed, since such a node would otherwise always be in doubt. It shows that the part is there, and not that a verdict from half a memory is right |

The author then replaced that last test by `TestNodesWithRoomForHalfOfTheNetworkTellALossFromASplit`, which demands both verdicts on five sets of seeds. It fails without the change to `known.go`. The second reader has not read it.

The censuses of `TestNoFloorIsTakenFromCensusesOfASplitOrOfAnotherTimeOrNetwork` had the form of 0.7, and so all became unsure. They now also say what their nodes know. Its assertions are as before. No second reader has seen that.

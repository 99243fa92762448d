# A test changed for a starved node's deadline

A second reader's verdict, from the diffs of draft 13 and draft 29. It ran neither test.

| Test | Verdict |
|---|---|
| `TestStallsAreNotTakenForACut` | **Rule replaced, and weaker for 7 of its 24 nodes.** Those stall twice for over 10 s in all, and no challenge of theirs leaves in time. They may now say `catching_up`, for up to 20 s, where the old test allowed no refusal. They still may not say `cut_off`, and must serve again. The other 17, the seeds and the stalls are unchanged, and so is a theft of 10 s. Such a node has no answer by which to tell a split from none, so the old demand and the limit on noticing a cut could not both hold for long. The change gives up time for a right answer |
| `TestNodeThatKeepsTakingBackItsTriesNoticesASplitInTime` | New, and holds the other side to the promised 20 s, on 24 seeds |

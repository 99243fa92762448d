# Files that releases before 0.9 have signed keep their faults

Open, and no fix is possible in a node. Each fault is mended for the files of later releases.

| Fault | Why it stays |
|---|---|
| [A draft of 0.8 counts](../closed/refused-draft-never-dies.md), once it has its signatures | It is byte for byte the file that would have been published. To refuse it is to refuse every file of 0.8. |
| [A change to more signatures can undo a cure](../closed/stricter-keys-undo-cure.md) | A rule that keeps the cure lets two keys sign where three are demanded. |
| [An early change of keys can be forgotten](../closed/change-behind-new-list-forgotten.md) | No later file names a key that has signed it, so a peer could forge it. |
| [Nodes of 0.6.0 obey a removed key](../closed/old-nodes-refuse-rotation.md) | That is their code, and they no longer exchange samples with this release. |

The publishers end the first three by publishing each setting anew, and shipping that file.

## Test

`TestNoNodeTakesADraftOfAnEarlierRelease`, which is expected to fail.

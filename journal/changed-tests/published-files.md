# Tests of published files

| Test | Change | Why |
|---|---|---|
| `TestNoPublicationIsTakenBackInAnyHistory`, and `catchUp` | A node that refuses a timer's file asks for those beside it, as real ones do. Nodes of 0.7.1 believe a timer, and give no such files. The last check asks that nothing is merged, where it asked that nothing is given. | [The timer's key](../timers-key.md) is bounded, and the publishers' files are now given beside its own. |
| `TestNoValueInAMergerPreventsAChangeOfKeys` | The publishers sign the odd name, where the timer did. | A timer can't name a map any more. The values and the checks are the same. |
| `race` | The node's clock stands at the announced date. | A timer's file that turns an announcement counts only from then on. |
| `TestARunningNetworkGetsItsFirstMapAndThenANewerOne` | The words of the advice. | It now sends volunteers to the publishers. |
| `TestTheRunbookPassesDraftsAlongAndReplacesKeysForGood`, `TestAThiefsMoveIsTakenBackWithoutForce` and `TestCheckTellsOfANewerFileInTheState` | The publishers' keys sign the bad or newer file, where the timer's did. The first also checks that the timer's is refused. | The node no longer takes those from a timer. The cures and their checks are the same. |
| `TestAChangeIsInForceAndOnTheDiskIfAndOnlyIfItIsConfirmed` and `TestAFailedResetLeavesTheDiskOfANodeThatHasNeverServed` | Stricter: the disk must be as it was at once, and after each later save. | [The undoing is back](../bugs/closed/failed-publish-returns.md). |
| `TestWhichFloorANodeTakes` | A cap that is far too high is lowered to its bound, where it barred the node. | [That bar halted networks](../bugs/closed/cure-bars-nodes-without-cap.md). The node still never counts by such a cap. |
| `TestNoHistoryGivesANodeTheFloorOfAnotherUnitOrAUnitThatItHasNotInstalled` | Weaker: a node may go back while its own clock is before its local file's date. | [The rule is replaced](../judging-files.md#when-a-node-has-changed-its-unit). `TestNoAnnouncementCountsBeforeItsDate` holds the new one. |
| `TestDoubtsAboutTheUnit` | A timer's step that raises the announced floor over the count is doubted, where it passed. One that stays under it, or lowers it, passes. | That exemption was [the bug](../bugs/closed/growth-overshoots-next-floor.md). |

## A second reading

A tester read these, and found no test deleted.

| Verdict | What was done |
|---|---|
| The test of a failed reset had lost its later save, which was not listed. | It is back. |
| The model of mergers never removes a key that has signed. | That hid [a bug](../bugs/closed/crossed-rotation-strands-nodes.md). A second model does. |
| The cap of 21 had tested the very bound, and the thief had made the whole leap of the serial alone. | Both are back. |
| The adapted script of the forced cure passed with the cure refused. | It now gives the map, and demands that the cure is in force. |
| `catchUp` is kinder than a node, which asks for at most seven files. | Left. |
| The exemption for a node that goes back is wider than needed: one that has truly changed may do so while its clock is set back. | Left. |
| The publishers' file only stands in for a thief's that 0.9.1 has kept, and no test runs the scout. | Left. |
| The rest are as strict, or stricter. | |

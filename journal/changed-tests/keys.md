# Tests changed for drafts and changes of keys

A second reader's verdicts, from the diffs of 2ddfb079, a70cc515 and d3d23bb5. The decision is [a last signature for every draft](../last-signature.md).

| Tests | Verdict |
|---|---|
| The three on an outranked draft in `merge_test.go` | Rule replaced, by `TestNoNodeTakesADraftThatWasGivenUp` and `TestADraftCountsOnlyOnceItsMakerHasPublishedIt`, which are stricter for a draft of this release. Weaker for one that 0.8 signed: it has no mark, so a new node that starts from it now publishes it, where two of the old tests forbade that. The upgrade step covers it. The test for a node that has later files is back |
| `TestAChangeThatAsksForMoreSignaturesLeavesACure` | Was an expected failure. Its successor demands that such a draft is refused, and that every other leaves the cure. A complete change that 0.8 made still has the fault |
| `TestSignersWhoAreCutOffFromEachOtherCompleteOnlyOneChange` | Rule replaced: rivals may be completed, and must converge in ten orders. It has five seeds for six, and fails if under three rivals arise |
| `TestAnAbandonedDraftPreventsNoChange`, `TestAChainLearnsAChangeThatNoLaterFileNames` | Stricter |
| Seven of `unnumbered_test.go`, one of `transfer_test.go`, and one of `values_test.go` | Deleted with their rule. `TestNoNodeTakesANewChangeOfKeysWithoutARotation` holds the new one, and those on stored files have moved unchanged to `upgrade_test.go` |
| `TestKeptFilesOfTheFirstFormatOpenWhole` | As strict for the stored files. Its last step shows only that a node starts from the kept text, since that has the awaited serial already. No newcomer follows that change any more. The step has since been replaced by a comparison of the kept files |
| `chain_test.go`, `spread_test.go`, `networkfile_test.go`, `late_test.go`, `precedence_test.go`, the audit's plans | The same claims, with numbered changes. One doubt has become a refusal, which is stricter |
| `TestTheChainIsBounded` | As strict. The last rotation now bounds it, and not a count of files |
| `TestANodeThatOnlyItsFloorHaltsMayChangeKeys` | Deleted with its rule, which is looser now: a node with 70 of its usual 100 prefixes may complete a change with a floor of 50. The signers' records deal with rivals, and the doubts about a floor still apply |
| The upgrade from 0.6.0 | Replaced by one from the release before. Both run only when given a binary |
| `verdict_test.go`, `network_mistakes_test.go`, `handover_test.go`, `saved_test.go`, `asmap_test.go` | Only their set-up differs |

## The limit that stays

A thief of most keys can still capture a node that has missed the change. No way round it was found: that node holds only the old list, and both changes have a majority of it.

## On daemons

Thirteen daemons ran, two of them of 0.8.2.

| Case | Result |
|---|---|
| A draft with enough signatures, given to `run`, to `check`, with other line ends, or to `publish` in another folder | Refused each time |
| That draft as the local file of a 0.8.2 node | Both of those took its floor of 900, and kept it through two runs of the timer, until a person set the floor. No other node took it |
| Two rivals, each published while the other's nodes were paused | All 13 ended with the second. So did newcomers from the first file, after one more change |
| `--abandon 250` at rotation 4 | Published rotation 251, unforced. A leap of over 8 is now doubted |

## A later reading

| Test | Verdict |
|---|---|
| `TestKeptFilesOfTheFirstFormatOpenWhole`, as it now ends | Stricter for the disk, whose files must stay the same to the byte. That no newcomer follows their unnumbered change is the rule |
| `TestInstallingAnOutrankedDraftOfAnEarlierReleaseDoesNotPublishIt` | It had lost the check that `publish` refuses that draft, without need. That is back |
| `--abandon 250` in `TestAnAbandonedDraftPreventsNoChange` | Only adds a refusal, with its text, and the right number still works after it |

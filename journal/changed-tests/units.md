# Tests changed for the announced change of unit

A second reader's verdicts, from the diffs. The decision is [one unit](../one-unit.md).

| Tests | Verdict |
|---|---|
| `moves_test.go`, `unit_test.go` and both `family_test.go` under `policy`, and those on the unmoved floor in `merge_test.go` and `succession_test.go` | Deleted with their rule, since a file has no second floor. Their aim, that no node takes the floor of another unit, is held by `TestNoHistoryGivesANodeTheFloorOfAnotherUnitOrAUnitThatItHasNotInstalled`, to within 1% and with wrong clocks. That model publishes right values only, so slips are left to the table of `TestDoubtsAboutTheUnit` |
| `TestNetworkMovesToOneFamilyNodeByNode` | Rule replaced, and weaker by design. It let no node refuse. `TestAllNodesServeSoonAfterTheyChangeTheirFamilyTogether` lets all refuse for a while on the date |
| `TestALoneNodeThatCountsBothFamilies…`, `TestAFirstMapHaltsANode…`, `TestRelease080KeepsAnOutrankedStep…` | Former expected failures. A lone node now refuses by rule, and says what to install. `TestAFirstMapHaltsNobodyAndCapsTheCloudFromTheFirstRound` demands the opposite of the second |
| `TestANetworkThatMeetsAFloorMeetsEveryLowerOne`, `TestPublishCountsUnderTheCapThatItsFloorBrings`, `TestTheCapFollowsWhatTheNodeRequires`, a row of `TestDoubts` | Rule replaced: no floor moves the cap, which `TestTheCapIsTheOneThatWasGivenWhateverTheFloor` holds |
| `TestAHigherFloorStopsAMappedNode…` | Rule replaced. Its floors went from 480–1,500 to 410–440, since a higher floor no longer raises the count |
| `TestANewFloorHaltsNoNodeThatHasAMap` | Weaker for a file without `as-cap`, which it no longer covers. There the cap follows the floor until a `network` command writes it down, and `publish` doubts a file that would move it. Since mended: its first file has none again |
| Four rows of `TestDoubts` on the unit | Moved to `TestDoubtsAboutTheUnit`, as strict |
| `TestANetworkChangesToIPv4AndThenEndsAHaltUnforced` | The same claims, by the new way |
| `TestARunningNodeTakesNoLocalFileWithTheFloorOfAnotherUnit`, `TestAThiefsMoveIsTakenBackWithoutForce`, `TestEverySettingReachesTheDaemonFromEverySource` | Stricter: more cases |
| `TestAReloadWhoseMapHangs…` | It lost the case of a second reading, which is no longer made. Nothing would notice if one came back |
| `capped_test.go`, `router_test.go`, `network_mistakes_test.go`, the census's `family_test.go` | Only their set-up or their messages differ |

## On daemons

Twenty daemons ran on loopback, with the test map.

| Case | Result |
|---|---|
| A first map, and then a newer one | Each node that was looked at served 20 s after the date. One without the file refused and named the map, and served 10 s after a reload |
| The old map deleted after the date; a newcomer with only the announcing file; a draft that crosses the date; a growth before it | All worked |
| An older local file installed after the change | The node refused, and said what to install |
| A change that was called off, at a node that was off over the date, and at a newcomer with the announcing file | Both refused for good, even after a restart. Mended, and tried again |
| A thief of the timer's key puts the date in the past | `rotate --from` cured it, given four more values. The timer beside a node that had turned was then told to install a file that it had. The advice is mended; a node that has counted anew for 50 s still stays turned |
| A loss of 7 before the date | The cure was refused, since the announced floor would shrink to 7. Mended, and tried again |
| `next-as-cap=500` for a floor of 15 | It passed. It is now doubted |

# Slow callers were served without their margin

Fixed. Three faults, found by a second reader of the tests, a review of the code and a tester of the clients.

| How it showed | Fix | Test |
|---|---|---|
| A stated pace of 20 to 25 was served at a reach of 79 to 82%, with a margin of 5.5. Only a pressed node refused any | Paces are judged from the reach at which 20 a second lack their margin. Over the floor that goes by a size that somebody has seen, so a floor that is set too high refuses nobody | `TestStatedPaceHasItsMarginAndIsNotServedInShortSpells` |
| An overloaded node could ration a schedule to a poll a second, and still took it for 80 samples | A poll's pace is at most its share of the ration | `TestUnderTheFloorARationedScheduleHasThePaceOfItsRation` |
| A stream with `own_interval` and no `pace` counted as 2,000 samples a second | The daemon takes the pace from that interval | `TestAStreamsOwnIntervalStatesItsPaceUnlessItStatesLess` |

**Cost.** A count is taken up to 1.5 points low, so a caller of a round a second or less is refused from about 16% lost, for 20%. A ration ends some seconds after the last poll, so a rationed schedule in a deep loss is served in spells.

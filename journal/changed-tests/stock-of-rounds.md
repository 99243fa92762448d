# Tests changed for the stock of rounds, and for late steps

A second reader's verdicts on bf3af955, 285ef0a3 and 3af6ee46.

| Tests | Verdict |
|---|---|
| `client/bunch_test.go`, `TestBacklogKeepsWhatIsStillOfUse` | Deleted with their rules: the client no longer chooses a bunch, and holds only what it has asked for. That a refusal withdraws what is held stays in `TestRefusalWithdrawsHeldRounds`, which is stricter, at the usual interval. **No successor** steps the date by hours while a round is held. `test/clocks` steps it under real daemons |
| `server/bunch_test.go`, now `stock_test.go` | Rule replaced. A round that is used in an earlier place than it was dealt for was an error, and is now allowed if it says `TooSoon`. The new test bounds those marks, forbids them after a short stall, and covers `WhenDue` too. The paused client's test waits a second longer, which is the grace that the manual gives |
| `TestAStockOutlastsAStallOfTheDaemonWhateverTheLookAheadButNotARefusal` | New. It allows four rounds after the node begins to refuse. Before, a stream with no look-ahead got none: see below |
| `TestADaemonCountsAsRestOnlyTheRoundsThatItsReaderHasUsed` | Narrower: its successor checks only a schedule's last report. The running count is gone, and `stock_test.go` checks the places from end to end |
| `TestStreamThatOpensLateIsReplaced`, and that of a former daemon's leaps | Rule replaced: the stream is kept. As strict in what the reader gets, and stricter in bounding each round's age |
| `expiry_test.go`, `client_test.go`, `pipes_test.go` | The stand-ins give rounds when asked. The same claims: the first round's age shows that it was kept, where a count of calls did |
| `TestWhenDueReportsEveryRoundThatItHoldsOrDrops` | As strict. The stated bound must hold at each round, and be reached |
| `TestFarReaderThatStallsReportsWhatWasOnItsWay` | Its stall is longer, since one of 300 ms no longer drops a round. The same claim |
| The stumbling and dawdling stand-ins | The same delays, counted by rounds drawn |
| `stolen_core_test.go` | Stricter: a known bug has become a demand. It calls `SentLate` itself, so only the runs below try the driver's call |
| `TestATheftOfTheCoreIsNotTakenForACut` (4cc154b4) | **Lighter:** no loss comes before its thefts. With one, the product fails on 16 of 200, and the test had passed by its seed. That case is not mended. It is now an expected failure and a known issue, which is what the product does. It has a control without a stall |

## On real daemons

Twenty daemons, each among 12,000 played prefixes under a flood, served the Go client for 130 s, twice. They were read by `Stream` with no look-ahead and with 1 s, and by `WhenDue` with 1 s and 3 s. The second run's build gave each seat's number as its service port. The first had taken twins for seats that came early.

| Fault, from 35 s on | Intervals without an event, of about 400 | Other findings |
|---|---|---|
| Stopped for up to 1.8 s, every 3 s | 0 in all eight | |
| Stopped for 2 to 7 s, eight or nine times | 31 to 68 | No refusal |
| Stopped three times in a row for 1 to 3 s, with under 1.5 ms between | 0 to 29 | No refusal |
| The reader stalls for up to 4 s | 43 to 87 | |
| Half of the prefixes are cut off | | The last round came up to 0.65 s after a call of `Sample` was refused. It had been drawn before |

In the second run's 8,000 rounds, no seat came again within 19 rounds unmarked. In both, no peer was used after its expiry, no number came out of order, and no round was over 3.9 s old at its use. Attackers with a tenth of the prefixes got 9.1 to 10.9%, and 7.9% in one run that the cut ended after 173 rounds.

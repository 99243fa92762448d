# Tests changed for the stolen core, old packets and noisy means

A second reader's verdicts, from the diffs. None of these tests was run again for this.

| Tests | Verdict |
|---|---|
| `TestATheftOfTheCoreIsNotTakenForACut` (4cc154b4) | **Weaker, and the fault is not mended.** A fault test has lost half of its workload, though it was a few hours old and had passed only by its seed. The case is now an expected failure with a control, and a known issue. It stalls once for 4 to 6 s, where the old one had a whole theft. The loss also tried the rule for held packets from end to end, which now has only a unit test. What is left has one seed, and 1 theft in 900 fails, so about one change of the protocol in 23 will fail it |
| `TestPingOfAnEarlierReleaseHasAChangedPortAnnounced`, `TestAPeerThatNamesNoRotationIsGivenFilesBySerial`, two cases of the census (4a34f941) | Deleted with their rules. 0.8.2 names a target in its pings, and a rotation. The successor demands that a ping without a target opens nothing. The lab's attackers now name one, so they are no weaker |
| `spread_test.go` (a585ac87) | As strict. Without a rotation the liars' files would now rank lowest, and the tests would try nothing |
| The audit's `rolling` (08af1fff) | The same times and judges. Its change of keys is now the kind that 0.8.2 makes. **Narrower:** no daemon in it is upgraded with a stored change of the older kind. `netfile/upgrade_test.go` still opens those |
| `kept_test.go`, `tamper_test.go`, `protocol_test.go` (e03827bc) | As strict, with the new flag. The new test has both sides of the threshold, but it does not model liars apart from that share |
| `keyring_test.go` (e03827bc) | The bound on a hostile prefix is **one entry wider**, for its bar. The rule has changed, honest entries must still all stay, and a new test bounds such a prefix |
| `lend_test.go` (fe439be8) | The same claims, for the kind of query that has a target |
| `TestRoundsAreIndependentHoweverTheyAreAsked` (50d2ef73) | The same limits on longer means. That is **lighter** for a peak: over one minute, a fifth on standby broke its limit on no seed at 7b3a4410, and now would on 10. The mean has really risen by 7%, which [the journal](../cheaper-loop.md) says. Independence is judged over more rounds |
| `TestAPollThatWasOpenInAPauseGivesNoOldPeers` (0f7537f5) | Rule replaced, and as strict: no event may come from the poll that began before the pause, and its number must be made again |
| `wantPace` of `test/clocks` (1fe65814) | **Weaker: an allowance.** In real time, readers of polls are not judged if the machine has stalled 20 times and the node has refused one poll as overloaded, and then they may lose any share. The runs in virtual time still judge, but only the library. So on a busy machine nothing holds the daemon's polls to their pace over steps of the date. It was then [taken out](../making-up.md#a-failure-on-a-stalling-machine) |

# Tests that changed for stalls, closed addresses and the loss of 24%

| Test | Change | Why |
|---|---|---|
| The timed tests of `client` and `server` | Wrapped in `bubble.Test`, with the same assertions | [Stalls](../bugs/closed/tests-fail-under-stalls.md) |
| `TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses` | Two tests: one with the old workload and its limit on time, and one that demands the reason where every poll must go stale | The old workload did not always make a poll go stale |
| `knownbug.Shows` | An unexpected pass fails only on request | Luck must not fail CI |
| `TestVotersOnNarrowLinks` | It leaves out what its own stalls touch, and no longer skips | The same |
| `TestTheNewestOfManyTemporaryAddressesIsAnnounced`, `TestPeerIsNotSentToAnotherFamily` | The address first gets a knock | [It is not announced before](../bugs/closed/closed-addresses-lock-newcomers-out.md) |
| The judges of the lab and the audit | Service through 24% at each node, for 25% at each and 28% in all. A refusal within 40 s under 70%, for 2 minutes under 68%. The audit's check of the deeper loss is gone | The line has moved |

## A second reader's verdicts

The reader wrote none of it, read the diffs at 6de056a6, and ran no test. `.ci/run` has since come to name the mode for a release.

| Test | Verdict |
|---|---|
| The timed tests of `client` and `server` | The assertions and limits are the same. Apart from the wrapping, only dials, listeners and `t.Parallel` have changed, and one mutex has become a channel that blocks alike. They cover less: work takes no virtual time, so slow code can't fail them, and the sockets in memory never reset and know their queues exactly, also as "tcp". The journal states the loss of the kernel's sockets. Accepted: the old form failed a correct product |
| `TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses` | The old one was wrong: it demanded `ErrExpired` where no poll need go stale. The pair is as strict. The old workload keeps its 10 s, and the new case demands the reason and also forbids any result. `TestAScheduleThatOverloadLeavesNoPollSaysSo` demands what it did |
| `knownbug.Shows` | **Weaker,** on purpose. No promise of the product goes unchecked, since these tests only ever asserted that a bug shows. But nothing sets `KNOWN_BUGS=must-show`, so a case that stops reaching its bug, or a bug that is gone, now passes unseen, also where the test is deterministic. Run that mode before each release, and say so in the release's steps |
| `TestVotersOnNarrowLinks` | The limits are the same, the skip is gone, and what is not measured in 4 minutes counts as missing. So it is stricter on a loaded machine. Two small allowances are new: after a stall the callers no longer send their backlog in a burst, and the measure of recovery can slide later than 30 to 40 s. Both need a stall of the test's own process. Accepted |
| `TestTheNewestOfManyTemporaryAddressesIsAnnounced`, `TestPeerIsNotSentToAnotherFamily` | As strict on their subjects. They relied on an address being announced with no knock, which was the bug. closed_test.go now asserts the opposite. The harness only passes a new argument |
| The judges: refusing | Stricter. 40 s from 70% replaces 2 minutes from 68% and 40 s from two thirds. The planted cases moved with the line, and the audit has a group at 69% |
| The judges: serving | **Weaker, and the old ones were not wrong.** They checked what 0.9.1 promised: each node through 25%, and the network through 28%, or 29% up to 2,000 prefixes. Nothing is owed now between 24% and 30%. That is a promise given up, which the changelog states, and the judges match the new one. The commit's message, "each node must bear the whole depth", hides that each node's depth fell too |
| The audit's trials `four` and `twenty` | They lose 9 of 40 peers, which is 22.5%, and the deepest loss at their size that is still promised. `outage` has about 23%, and `shallow` 23 of 99. So only the lab judges the full 24%. The check of the deeper loss is gone with its promise, and its planted faults with it |
| The lab's limit on requests in a loss | Doubled to 200 a second up to 2,000 prefixes, after the judges' commit. It is listed in independent-draws.md. The reason given needs 107, so 200 leaves more room than it explains |

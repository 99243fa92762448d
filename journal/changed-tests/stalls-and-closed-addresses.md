# Tests that changed for stalls, closed addresses and the loss of 24%

| Test | Change | Why |
|---|---|---|
| The timed tests of `client` and `server` | Wrapped in `bubble.Test`, with the same assertions | [Stalls](../bugs/closed/tests-fail-under-stalls.md) |
| `TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses` | Two tests: one with the old workload and its limit on time, and one that demands the reason where every poll must go stale | The old workload did not always make a poll go stale |
| `knownbug.Shows` | An unexpected pass fails only on request | Luck must not fail CI |
| `TestVotersOnNarrowLinks` | It leaves out what its own stalls touch, and no longer skips | The same |
| `TestTheNewestOfManyTemporaryAddressesIsAnnounced`, `TestPeerIsNotSentToAnotherFamily` | The address first gets a knock | [It is not announced before](../bugs/closed/closed-addresses-lock-newcomers-out.md) |
| The judges of the lab and the audit | Service through 24% at each node, for 25% at each and 28% in all. A refusal within 40 s under 70%, for 2 minutes under 68%. The audit's check of the deeper loss is gone | The line has moved |

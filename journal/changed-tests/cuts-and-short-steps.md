# Tests changed for short steps of the date, four cuts, and two flaky tests

A second reader's verdicts. The decisions are [making up](../making-up.md), [what can go](../what-can-go.md#what-was-then-done) and [rooms](../rooms.md).

| Tests | Verdict |
|---|---|
| The 3 s case of `TestNoStalePeerFollowsAFreezeAfterWhichTheDateIsSet` | Rule replaced. `TestShortFreezesAfterWhichTheDateIsSetAreAddedToAges` demands a true age under 30 s and no more than is stated, for four lengths and repeated freezes. It has no step that is longer than its freeze |
| `detour_test.go`, and two expected failures | **Not as strict: the promise is gone.** A moved home was sampled within 2 minutes, and is now told within 5 to restart its router. The new test has the same 56 cases, but does not look for a wrong `Confirmed` in the first 5 minutes |
| `TestStrangersAtTheForwardedPortDoNotOpenAnother` | Its own property is as strict. It no longer demands that the second node of a home is sampled, which is now a known issue |
| `TestAHomeFindsItsForwardedPort…` | Up to a fifth of peers give no receipt, where all could. Only releases before 0.8.2 and attackers give none, so that covers what is promised |
| `small_router_test.go` | Its mechanism is gone. The test on daemons still demands that `status` names a full router |
| `confirm_test.go` | Rule replaced: after a disk's error the old file is back in the end, and not at once. The error says so. A node that has never served and remembers nobody makes no ordinary save, so a failed reset stays on its disk |
| `TestEverNewCallersNeitherPassTheRationNorStarveASteadyOne` | A process is no longer an owner, so its case is gone. The same 90 seeds now go to clients and users |
| `TestFamilies`, with `--min-reach 0.01` | The test was wrong: it passed only by ending before peers stated a size. It is as strict about routes and families. It now shows that a host with one family needs a lower `min-reach` as well as a lower floor, which in 0.8.2 it did not |
| `TestStreamThatIsQueuedBehindUnreadRepliesGivesWay` | New, and no old test changed. It sets its times, so it passes by construction. A sound reader of large rounds that waits over a second behind its own process can now be displaced, but only from a full room |

## The argument about long steps

It stands. We tried callers' packets as evidence that no time was lost. But they may have waited in the socket, and attackers choose how many prefixes call.

## On daemons

Six of 26 daemons were frozen for 1 to 8 s, four times each, and had their dates set. That was done among this release, and among 0.8.2.

- With a step as long as the freeze, no age was understated.
- **A freeze of 1 s with a step of 7 s understated ages by at least 0.5 s.** Witnesses clear the step, and can't see the freeze. It is the blindness that any freeze of up to 2.25 s has without a step.
- Among this release, a first freeze of 2 to 8 s cost about 7.5 s of rounds, since witnesses then void the proofs. Among 0.8.2 one of up to 6 s cost none, and a second within 30 s often did.

A home that was moved to another machine among 20 daemons was not sampled in 200 s, as the known issue says. Its `status` then told it to restart the router, but only after telling it to forward the port, which it had.

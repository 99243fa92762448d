# Tests changed for `status` without a verdict, and for late takes

A second reader's verdicts, from the diffs of the three commits. The decisions are [what `status` says](../status-says-what-it-saw.md) and [how a node answers](../last-change-chooses.md).

| Tests | Verdict |
|---|---|
| All that say Confirmed, Pending and Unconfirmed for Reachable, Unknown and Unreachable | As strict: only the names changed |
| `summons_test.go`, the driver's `probe_test.go` and `summon_test.go`, `TestTheFirstProbeWaitsForAsManyPeersAsThereAre` | Rule replaced. Their mechanisms have gone. `TestTheAddressLineGivesNoVerdict` and `TestStatusSaysWhatItHasSeenOfCallers` hold the new rule |
| `TestANATThatFiltersByAddressIsNotTakenForOpen`, and the three on a forgetful contact or one of the last run | Rule replaced, by those two and `TestARestartedClosedHomeFailsItsTrialWithinFiveMinutes`. Such a home of a small network now passes its trial, and only the standing reminder tells it to open its port |
| `TestAStrangerAtTheForwardedPort…`, both | Rule replaced. With only the names changed, both fail: a closed port is Confirmed, for half a second in one, and by a liar's knocks in the other. No output says so, and in the first the forwarded port is still sampled |
| `TestAFirewalledHostOfASmallNetworkFailsItsTrial` | Stricter |
| `TestAContactOfTheLastRunIsNoStrangerInATinyNetwork` | As strict: it allows Unconfirmed, and also demands that no stranger is reported |
| `TestKnockProvesNothingInALargeNetwork`, `TestFalseEchoDoesNotStopTheVisits`, `TestPingOfAnEarlierRelease…` | Rule replaced. What they demand of announcing is unchanged |
| `TestALiarConfirmsNoClosedPortOfTheRouter` | Weaker: the first 5 s and the address with another IP are no longer judged. Both decided only the word. A liar can now take the advice to correct `advertise` from such a node |
| `expectContent`, and the port mapping's "still confirmed" | Rule replaced. They pass on Pending too, but each follows a wait until peers sample the node |
| The expected failures of `open-port-never-confirmed` | Two were about the word. The third gives way to `knocks_test.go` |
| The numbering's tests in `takes_test.go` | Rule replaced, by `TestATakeThatOutlivesItsHangUpOverridesNoLaterReply` on a real node, which includes the former expected failure, and by `TestNoTakeCostsAStandingReplyAVote`. Stricter |
| `TestANameReturnsToTheStreamThatHadIt` | Rule replaced, by `TestALateStreamKeepsNoChangeFromTheLiveOne`. Stricter, since it goes through the service |
| `TestAnApplicationAnswersEachQueryUntilItHangs` | Rule replaced: there is no fallback reply |

## On daemons

Thirteen hosts joined 20 public nodes: closed, open, opened or closed later, behind random ports, with 10% loss, restarted, firewalled, and with a right or wrong `advertise`. No statement of `status` was false. Every closed one was told what to open within 80 s, and no open one was.

A taker was started 12 times, and displaced by `set-reply`, half of the times while it was frozen. All 48 votes after that were the confirmed reply.

## A later reading

`BenchmarkVoter` no longer renews its reply while it measures `take-queries`, since a reply now ends the taking. It would otherwise have timed standing replies under that name. Its load and its checks are the same.

# Tests that changed when streams began to make up for a step of the date

A second reader's verdicts on f8f64937. The reader wrote none of those rules.

| Changed | Verdict |
|---|---|
| `test/clocks`: a step every 4 s, for 32 | Stricter. It is eight times the steps at the same limits. |
| The same test's raw readers of polls set `behind` | As strict. They do what the manual now says, and their check of staleness is unchanged. A reader that leaves it out still loses the open polls at each step. |
| `TestHeldRoundsThatAStepOfTheDateExpiresAreDrawnAgain` | New. It expires only rounds from before the step, so it does not cover a small step, which the node adds to the age of peers that it deals afterwards. |

## On daemons

Among 46 daemons, eight Go readers of each of eight ran for 50 s: schedules with `NextQuery` (plain, with single votes, and at 50 ms), `Stream`, and `WhenDue` (1.5 and 3 s ahead, and at 10 ms). Every 3 to 7 s the date of reader and daemon was stepped by an hour, 2 s or -4 s, or they were stopped for 2 to 5 s, or both. Some loops stalled too, and two daemons were of 0.8.2.

No number came twice or went back, and no peer had expired. With steps alone a schedule got 197 of 200 results, and `WhenDue` 195 at 1.5 s ahead. **At 3 s ahead it got 124.** The node adds a step of 2 s to every age, so it deals peers that expire before their round is due. The author was told.

## Later tests

| Changed | Verdict |
|---|---|
| `TestASmallStepOfTheDateExpiresNoRoundBeforeItIsDue` | New, and covers that miss. |
| `TestShortFreezesDoNotAddUpUnseen` | New. |
| `TestALinkThatIsALittleShortIsNearlyUsedUp` | Stricter as a limit: 85% for 70%. But its expected failure was at 90%, so 85 to 90% now goes unreported. |
| `driver/gather_test.go` | The old cases keep their limits. On daemons the longer pauses took a voter's median poll from 335 to 345 ms, its mean from 406 to 417 and its 99th percentile from 672 to 703, and 13 votes of 56,000 were missing for 6. |

## An argument that no fix exists

[That no rule can serve from a step until the verdict](../making-up.md#what-is-left) holds for steps of over 8 s. It is too strong for shorter ones. A true pause of that length does not stop a node, and a peer whose age and the step add up to under 26.5 s is fresh either way. A node could deal only those, as it does after a small step. That would gain only the calls of under a second, so it is not worth a rule.

Reused ballots were tried on 30 daemons and an embedded node, with a reply of its own for each query and peer. Calls overlapped, were cancelled or had quorums, and processes were stopped or had their dates stepped. All 47,238 votes were right, and still were 2 s later.

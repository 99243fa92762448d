# Tests changed for the budgets and the limit on silence

| Test | Change |
|---|---|
| `TestPageShowsTheStateAndKeepsTextAsText`, `TestABrowserShowsTheProviderAndTheLoudSender` | They get the page from `pageHandler`, since the method `page` now returns its bytes |
| `TestTheStockLeavesTimeToDial` | Its pipe has a watch, as each paced one now does |
| typescript/test/streams.test.ts, "break hangs up, and has asked for nothing more" | It expects a paced reader's last report (791f8fd2) |
| `TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear`, new in this release | After a restart it wanted `unavailable`. It now wants the take to go on, and to end if a reply has been set in the new run. The old rule led to a clear that [undid replies](../bugs/closed/replaced-answerer-votes-on.md). Not yet read by a second reader |

## A second reading

At 6de056a6, against 9d298d6d. The diffs were read, and the tests not run again.

| Test | Verdict |
|---|---|
| `TestPageShowsTheStateAndKeepsTextAsText`, `TestABrowserShowsTheProviderAndTheLoudSender` | As strict. They call the handler that the daemon serves, and no assertion has changed |
| `TestTheStockLeavesTimeToDial` | As strict. Its pipe only gains an idle watch |
| typescript/test/streams.test.ts, "break hangs up, and has asked for nothing more" | As strict, but **missing from the list**, which says that no assertion has changed. It wanted no last frame, and now wants exactly the one that reports no dropped round. That follows from the fix: without the frame the daemon assumes the worst |
| journal/finds/all-limits-at-once.py | New, and replaces nothing. It shows less than was asked. It sets no cap, though a peak under 100 MiB could not meet one of 256. It prints the refusals and the usual caller's share, and judges neither, so it would pass if every load were rejected. It has no HTTP/2 calls, `StreamVotes`, neighbours or incoming queries. "Back at its base" allows 15 MiB more |

The list now has that test. The script now judges the loads, the refusals and the usual caller's share, and has `StreamVotes` and incoming queries. The rest of its verdict stands.

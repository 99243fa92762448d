# A test read a node in the middle of its step

Fixed. The tests' harness was wrong. Found by CI.

## How it showed

`TestPublishCountsUnderTheCapThatItsFloorBrings` waited until a node counted 15 prefixes, and expected `Publish` to count 11 under another cap. Once it counted 10. The test had passed in every earlier run.

| Cores | Failed |
|---|---|
| Nine processes on nine, and then five on five, with several threads each | 2 of 526 |
| One process on four | 3 of 100 |

So a busy machine hid it, which is where we had looked for such failures.

## Cause

A young node's count is an estimate, and moves between 14 and 15 for some seconds. `Publish` rightly gave 4 less in each of some 900 comparisons. But the test polled at whole quarters of a second in virtual time, and the node steps at those too. With a core to spare, the step ran between the test's two calls.

Behind that lay a rule: all but one of the tests on the network in memory had fresh randomness in each run, and all their nodes stepped at one instant. [The same had shown before](k97-chance-or-seed.md), and only that one test was mended.

## Fix

The harness seeds every node from `-seed`, and starts each a microsecond after the last. `Await` polls a nanosecond later than it is called. No test's limit or workload changed.

By a sum over each packet's time, kind and address, 133 of 155 networks then ran alike in two runs. The others poll, resolve names or use several goroutines.

## Tests

`TestNoNodeStepsJustAfterAwaitReturns` fails without the nanosecond. With that alone, the test that had failed passed 100 of 100 runs on idle cores.

So that one seed hides nothing common, the root package, `test/files` and `test/overload` each ran on 20 other seeds, and 7 to 20 times on the default. All passed. So did some 340 runs of other packages' tests, most of them in real time.

## Cost

CI no longer tries other keys and draws in these tests: that takes `-seed`.

## Left

Once its census is firm, after 20 s or more, `Publish` takes the provider's share from the draws. On eight seeds those put its 5 prefixes at 3.9 to 6.7, so the count was 10 to 12, and on three seeds the floor of 12 passed for a while. The check is only as exact as the census. The test publishes within about 8 s, when the count is from memory.

## A false alarm

A later run of CI failed `TestPausedDaemonReturnsNoStalePeer` and `TestAStaleSocketIsReplacedThoughTheProcessStalls`. We had started it in the background of a shell that then ended. That orphaned its process group, whose stopped processes got SIGHUP and SIGCONT. The "stale" peer had been challenged in the very second in which the shell ended, and a stopped `sleep` that was started likewise died of SIGHUP.

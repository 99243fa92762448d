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

SWEEP

## Cost

CI no longer tries other keys and draws in these tests: that takes `-seed`.

## Left

In one of ten runs, half a minute later, a dry run of the same file gave no such refusal. `Publish` then goes by the census's draws, and we take this for their noise among 15 prefixes. It was not traced.

# Tests on a busy machine

A run of CI failed by chance. The real-time tests were then repeated on two cores that they shared with the root package's tests, which keep both busy.

| Failure | Cause | Mended by |
|---|---|---|
| The census test wanted one given block | The table prints 10 of 12 | It counts the rows, and wants all 12 in the JSON |
| A /16 held "3 ± 2" prefixes | 20 draws were scaled to 12 prefixes, whatever fits in a block | An estimate and its error stay between 1 and the block's room |
| The lab's trace had no pause | That node was killed before it had saved a key, and could not start on a full disk | The lab writes the key before the disk fills |
| A restarted host "lost" keys, and a run had no sample | Nodes at nice 19 got almost no CPU beside other work | Hosts of up to 32 nodes don't stand back, and the test waits for all keys |
| A newcomer to a misused daemon waited over 15 s | See below | |

## The newcomer's wait

With about a third of a core, `TestNoCrowdOfProcessesHurtsAnother` failed in 4 runs of 7. Each new connection spent 3 to 10 s in the kernel's queue:
4,096 dials, taken 32 at a time, with a large reply between any two batches. Each row below is a few runs on a shared machine, so only large differences count.

| Tried | A newcomer's four calls | Kept |
|---|---|---|
| Eviction that allocates nothing | 9.2 s, 11.6 s, over 15 s | No gain alone |
| Also eight batches before each large reply | 7.8 to 10.8 s: large rounds lose what connections gain | No |
| A queue of 512, and misusers that retry their dials | 2.5 s to over 15 s | Yes |
| Also a stream yields after each message | 1.9 to 6.9 s | Yes |
| Also connections with and without a call count apart | 1.1 to 2.5 s | Yes |

The short queue exposed a fault that the long one had hidden. A flood's connections used to be closed by the time they were accepted, and so displaced
nothing. Open ones cut off a large reply to the same process, in 2 runs of 8. Hence the last row, after which 24 runs of 24 passed.

## Priorities

`.ci/run` gives simulations, linters and their builds nice 10, and runs the real-time packages as steps of their own. Idle priority was not
chosen, since any other work on the machine would then stall CI.

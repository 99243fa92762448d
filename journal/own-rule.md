# A team's own rule, on real nodes, from a seed

## The problem

A trial as a consensus team would make it needed 152 lines of glue to test a rule of 50. It wrote its own network, delays, cuts, churn and liars, and could use none of the lab's attackers,
which take internal types. Eight runs gave eight histories, and both colours won. On `test/harness`, which seeds the core, they gave seven. The simulator repeats, but has no polls and no `Node`.

## What broke determinism

| Source | Why the harness had it | Now |
|---|---|---|
| The node's key, and its census's secret | Both came from the system. The key is in every signature, cookie and seal | `Replay.Secrets` |
| A step wakes a caller halfway through | The loop drops its lock several times in a step, so a rule's next poll or reply fell into this step or the next | A goroutine that has waited awaits its turn |
| Several goroutines wake at one instant | Two schedules, whose alarms ring in the order of a map; the log, the saver and the policy | Turns go by a ticket that is taken *before* the wait, when only one goroutine runs |
| Timers that are due together | `synctest` shuffles them on purpose. Starting nodes a microsecond apart only makes ties rarer | The loop sleeps on a cue, not on a timer. Cues go by time, node and ticket |
| Goroutines that `Start` makes | The first step raced with the rest of `Start` | `Driver.Go` takes a ticket too |
| The order of packets, and their losses | A timer for each delayed packet, and one source of chance for all | Packets wait in the port in the order of arrival. Each node has its own sources |
| The rule's own goroutines and chance | | `Node.Go`, `Sleep`, `Wait` and `Rand`. We can't enforce those; the guide says so |

Each part was taken out by itself, on one seed of `testdata/everything.toml`:

| Without | Histories |
|---|---|
| the seeded key | 8 in 8 runs |
| the loop's cue | 8 in 8 |
| turns in the node | 4 in 4; other runs crashed, since rules used their shared variables at once |
| nothing | 1 in 46 |

In all, 170 runs of 30 seeds gave 30 histories. Five processes shared three cores of a busy machine, half of the runs had `GOMAXPROCS` 1 and half 8, 60 had `GOGC=20`, and 10 the race detector.
The hash covers every honest packet and all that the rules saw, in order. The rules wait in nine ways and share variables without a lock. To repeat it: `go test ./peersampletest -run OneSeed -seeds 30 -v`.

The race detector found one more wait without a turn, which had changed no history: `WhenDue` waiting for its reader. `sync.WaitGroup.Wait` hides its goroutine from the order that `synctest.Wait` gives.

## Options

Only the last was built. The others fail by argument.

| | |
|---|---|
| Give the simulator polls | The rule would get a second `Voter`, and not the scheduler, driver and refusals that it ships with |
| `GOMAXPROCS=1` | Preemption and the shuffled timers stay, and the race detector shuffles the run queue |
| Give each waiter its own nanosecond | It needs the same hook at each wait, and ties come back whenever a rule sleeps until a round time |
| Step nodes in parallel, as the simulator does | Rules and lies could share nothing. A lie that knows what its victim believes is the attack that matters. Seeds can run in parallel instead |
| **One goroutine at a time, by tickets** | The product has one hook at each wait, which is a nil check. Three of those waits became one, `Driver.Await`. The conductor and the switches take about 4% of a run |

The seed of a scenario was already the whole plan, so the package takes the lab's scenario files, links, routers and attackers as they are. The guide's test has 25 lines and its scenario 5.
Its weak rule failed on all of seeds 1 to 6, with 22 to 59 of about 200 decisions for the other colour, and the sound one passed on all. With a streak of 4, and nodes that began when they happened to be ready, the weak rule
passed the one seed that was tried, so the guide has all begin together.

## Speed

The guide's sound rule, 45 virtual seconds, on one core of a busy machine. Each figure is the range of three runs.

| Signatures | 24 nodes | 200 nodes |
|---|---|---|
| Ed25519 | 6.4 to 6.8 s | 37.3 to 38.2 s |
| **Real keys, and the simulator's hash as the signature** | 3.6 to 3.9 s | 27.4 to 28.2 s, in 740 MB |

Ed25519 was the worst gap: two fifths of a small run, mostly for the attackers, who derive a key for each packet. Of what is left at 200 nodes, X25519 takes 29%, and posting packets 11%.
A stand-in for X25519 would need a hook inside the seal, where a mistake forges votes, so there is none.

**A wrong guess** (7cdcf7a7): the simulator's scheme as it is. Its keys are no points of the curve, and votes are sealed under the node's key. So no honest vote counted, every query agreed a key anew,
and 90 virtual seconds took 24 s for 24 nodes and 185 s for 200, against 70 s for 200 with real keys. Those runs repeated perfectly, so the test of histories also requires that each way of asking is served.

## One network in memory

`internal/memnet` has the socket and the packets in flight, for the package and for `test/harness`. Each gives it a route: the lab's links and attackers, or a test's meddler. The harness's polls are now delayed by it, and not by a timer for each packet.

The harness does not use the conductor. Its tests call nodes, sleep and freeze ports from the test's own goroutine, so each would need rewriting, and would get another history. They repeat no better than before. Its puppets, which play a large network to one node, are unchanged.

Two further folds were weighed. **The kit's quick signature** in the harness passed all of the root package's tests, and saved 19% of their CPU in one run each, 114 s for 141. It was taken out again, since those tests are where the library meets real Ed25519 in virtual time. **The conductor** was not tried there: 16 places call `synctest.Wait`, which only one goroutine may, and some users of the harness run in real time. What was written twice is gone: voters were started by code of their own, without the seed. What is left of the harness meddles with single packets and plays puppets, which no adopter needs.

## Every fault

The package refused four kinds of fault and three of disk, and so the full workload. Each now takes a few lines:

| | |
|---|---|
| `cpu` | The node's turns are held for part of each 100 ms, as the testbed stops a process. Work still takes no time, so it never falls behind |
| `clock-step` | Moves the node's date. A rule's `time.Now` is the bubble's, so it has `Node.Now` |
| `floor`, `publish` | An operator's goroutine gives them through the node's public calls. The run begins at the plan's date, which the files carry |
| Old and damaged disks | `lab/spoil`, which the testbed shares |
| A full disk | The directory is moved away once the node has read it |

`tessellate` runs with 16 nodes for 450 virtual seconds in 15 s. The test of histories has all of these but `publish`, whose own test repeats its run.

## Other languages

`peersample-lab run SCENARIO -- COMMAND` shares the devnet's way to run a program. A daemon has one reply, so the lab's clients only sample then. Attackers can't know a program's format, so they echo its query, which in Snowball is
the asker's own colour, or say a fixed text. The lab does not judge agreement for it: it has the exit status, and keeps the logs. The Python example ran unchanged beside 40 daemons.

## What an adopter's trial found

The guide ran as printed, and its replay gave the same history. So did workers on a channel, and contexts with timeouts, through kills, pauses and a split. These did not hold:

| Fault | Now |
|---|---|
| `Follow` ran its dials side by side: three orders in three runs | They take turns |
| A `select` among several ready channels, inside `Wait`: three histories in three runs | Go picks at random and has no hook, so the guide says to use one channel |
| A loop that ignored `Sleep`'s error stopped virtual time, and the test hung without a word | The test fails, and says why |
| A program that crashed beside every daemon ended the run with "No promise broke", and status 1 | The last line says that the program failed |

A goroutine that waits for ever is named, but `synctest` then panics, which ends the other tests too.

# What a start pays for beside its lists

## Draws that can't count

A launch made 744 challenges and checked 692 signatures before it served, in the [copy of the large run](launch-at-full-size.md). A first view needs about 470. A trace of each node's steps showed that none of the rest are hasty draws that are thrown away. **They are the idle 10 a second, for the 30 s in which the node reads its lists.** A heal has no such waste: it checks 294.

Those draws give no seat to any client, but they have other uses:

| Use | Needs |
|---|---|
| The count of live prefixes, the hope of a proof, and peers' sizes | Answers, signed or not |
| Saying that the node has come, and dropping the dead | The same |
| Witnesses of a freeze | The same, since clocks are not signed |
| Partners for gossip | A few dozen holders |
| The vote on an outside address | 48 holders within seconds, behind a NAT |

| Option | Verdict |
|---|---|
| Fewer draws | It saves packets too. But the count and the hope would lag, and a low count keeps sectors short, so the reading would not end |
| Seat every answer, and verify it only when it is to be dealt | It saves all, but one missed path deals an unverified peer. Not built |
| **Three of four are scouts: not verified, and never seated** | Safe by its form, and the meter sees what it saw. 528 checks for 692 |

A node sends no scouts behind a NAT, among 128 prefixes or fewer, or while a client takes partial rounds.

## Saves

| Waste | Now |
|---|---|
| A newcomer copied all its hosts at 30 s and at 60, and then dropped the copy, since half a crawl is not saved | It looks first |
| A restart wrote back, with two syncs, the memory that it had just read | Only if its sizes or its floor have changed |
| Each start and heal saved again 5 s later. That corrected the first save's size, [when a size came at once](state-on-disk.md). It now takes 50 s, and is saved when it appears | One save |

The price: a node that restarts on a full disk says so when it first serves, and not at its start.

## The process

A daemon with no peers takes 12.6 ms at best for its first quarter of a second, and 1,190 page faults. 0.9.2 took 15.6 and 1,590. That gain is the collector's, which had run twice before the node started. The rest is spread thinly:

| Share under `perf` | Part | Why it stays |
|---|---|---|
| 15% | The libraries of gRPC's reflection decode their descriptors when they are loaded | It is a documented feature, and only our own copy of it could be lazy |
| 26% | Other packages' tables and patterns | Ours are 3%, and none is over 2% |
| 10% | The API's handlers and its socket | |
| 10% | A new key and its directory, with three syncs | A key must not be lost |
| 10% | The runtime's own start | |
| 2% | The core's tables | |

So we changed nothing here.

## On real daemons

`bench/cmd/starts -via client -short -daemons 5` among 12,000 prefixes, with 1f05b52f and e655a1aa side by side on a busy machine. It is one run. For the join, half of the network was silent for the first 25 s, as in a launch.

| Medians | Before | After |
|---|---|---|
| That join: CPU ms; seconds | 461; 31.8 | 435; 31.7 |
| A restart | 85; 2.61 | 78; 2.69 |

## Fewer idle draws, after all

Once a launch [waited for its keepers](waiting-for-keepers.md), we tried slower idle draws in the copy, on the seeds 2 and 3. Each changed one rate.

| While lists are long in coming | Challenges | CPU ms | Median seconds |
|---|---|---|---|
| **10 a second** | 733; 739 | 186.5; 181.5 | 40.2; 41.5 |
| No scouts once the node hopes | 648; 667 | 186.8; 182.4 | 40.5; 41.2 |
| 5 a second after the first 50 | 639; 638 | 185.9; 181.0 | 39.8; 41.9 |
| 2.5 a second after the first 50, with no scouts | 586; 583 | 183.4; 182.2 | 39.3; 41.4 |

The lag that we had feared did not show. But the gain is within the noise, and the copy can't show what fewer announcements do to a first view, so none was taken. The last would be simpler than scouts, if the whole simulator bears it.

A launch now checks about 520 signatures, of which 420 are its first view and 75 the holders of its wait.

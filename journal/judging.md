# Judging a run

The rules are in `lab/docs/judging.md`. This is why they are as they are. Figures are from a 32-core Xeon virtual machine that was busy with other work,
so timings are rough. "Ideal" is the perfect sampler in `lab/check/synthetic_test.go`: 160 slots, 20 reseeded a second, no network.

## The allowance for short windows

The promise holds from the first sample, but 20 samples are over 15% hostile one time in eight, and a full run has some 40 million windows.
The options were worked out on paper, at 16 draws a second and a chance of 10⁻⁹; only the last was built.

| Test a short window against | A 50%-hostile start shows after | Allowed at 299 s |
|---|---|---|
| 15% | 3.8 s | 18.4%, then a jump to 15% |
| 11% | 2.8 s | 15%, from 170 s on, with no room for a node that truly draws 11.5% |
| **12%** | 3.0 s | 15.1% |

A slot gives four samples on average, but unevenly: the measured inflation of variance is 4.86 for the ideal sampler, so a draw counts as five.
The ideal sampler at 50,000 nodes for 10 minutes tripped no window, and its worst full window was 12.14%. That is the floor for 20 draws a second.

**Wrong guess:** that sliding windows were enough. A test node that served 100 fair seconds, refused during a split, and came back 40% hostile
for 20 s passed, because its past diluted the return. The time since a node last began to serve is now judged alone too.

**Wrong guess:** that only full windows should earn "held". A 7-minute run with a split in the middle has none, and came out "not judged" although
every sliding window had been checked. A window that is 5 minutes wide and half filled now counts.

## What a fault excuses

The first rules excused too much, as a review against the promises showed: one run with wholly hostile rounds and no split came out "held".

| Before `464bc09` | Since | Why |
|---|---|---|
| A node with no honest seed in reach was not judged | Only its refusals are excused | It can always refuse. |
| Samples were left out for up to 60 s after a heal, until the node refused | Up to 11 s, and only after a deep cut of at most 20 s | Until a node is fair it must refuse. After a brief cut it has had no time to notice. |
| The large side of any split was not judged | It is, while its expected share is at most 12% | That is the share that the allowance assumes, so a fair node is not failed by noise. |
| No node had to refuse | It must within 20 s, under 58% reach | The product aims at 15 s and two thirds. Its estimate is noisy, so 58% to 73% may go either way. |
| A loss that never ended left "held" standing | "not judged" | The time before it says nothing of the rest. |

Two gaps remain. A newcomer without `min-prefixes` may serve through a split that it starts in. Slow rounds and failed calls are counted, but there is no limit on them beyond the rate.

## Who was seen when, in 50 KB

Starvation is global, and a host of 50 nodes receives 2.4 million samples of 65,000 addresses in 10 minutes.

| Option | Size a host | |
|---|---|---|
| A bit for each node and second | 4.9 MB | Exact. Used inside a process, and in any part that it fits. |
| A bit for each node and 30 s | 160 KB before packing | Not built: too large, and up to a minute wrong. |
| **A weighted random subset of sightings** | 48 KB in all, about 15,000 sightings | A subset can only lengthen waits. |

Lone nodes are seen by every host and crowded ones by few, so a sighting is kept with a chance in proportion to the node's crowd, and four times that in its first two minutes.
Measured with `go test ./lab/check -v -run Thinning -thin-hosts N` (ideal sampler, 10 minutes, one run each; the 1,000-host run used the ideal sampler as it was before the fix below):

| Hosts | Largest part | Longest wait, exact / thinned | First sampled, p99.9, exact / thinned | Falsely starved | Merge |
|---|---|---|---|---|---|
| 200 | 46,101 B | 28 s / 52 s | 16 s / 21 s | 0 | 0.2 s |
| 1,000 | 48,322 B | 75 s / 79 s | 26 s / 32 s | 0 | 1.3 s |

The budget is fixed, so a longer run keeps fewer sightings a minute; runs of over 10 minutes were not measured. Thinning takes 230 ms, so it is done
when the file is written, and the recorders stand still only for the 16 ms that a part takes (`-bench Part`).

## The chi-square test

Counting seatings (the first return after each handshake) would miss a peer that is seated for longer, which is how speed would win. So samples are counted,
and the statistic is scaled by the measured inflation. The ideal sampler gives 3,799 over 3,784 prefixes (p = 0.43) at 10,000 nodes.
An earlier version of it gave up on a prefix after eight dead picks. At 50,000 nodes that gave p = 10⁻⁶⁰ for a spread of only 0.28%, so the spread is worth reading beside p.

## Speed

The aim was 40 ns a sample, and it is missed. `-bench Sample` feeds 4,000 nodes in turn, so that every table is out of the cache. It includes handshakes, and about 15% for making up its input.

| Version | ns a sample | Table, a node |
|---|---|---|
| Each handshake filed at once (`69eb132`; the benchmark's own peers were out of the cache too, which was about a third of it) | 507 | 15 KB |
| Handshakes filed with the next round, their loads overlapped (`c3d71a3`) | 263 | 15 KB |
| Table at most 2/3 full, not 5/6; two cache lines touched | 232 to 288 | 19 KB |

The last step's gain is within the noise. Most of the time is spent waiting for memory. In a simulated flood of 2,000 nodes for 70 s, the judge's packet and round calls took about 5% of the CPU, so the work stopped there.

## The flood fed itself

Attackers forge Pulls from honest addresses, and the victim's reply reached that honest node and counted as honest gossip. The flood is sized as a
multiple of honest gossip, so it grew tenfold and more. An honest reply now counts only if the node sent that Pull.

# Half the simulator's time

**Problem.** `tessellate` at 50,000 nodes took half an hour of 32 cores, so the full size was seldom tried. The aim was half of that, with the same summary for a seed.
**It was missed: at the full size a run takes 0.63 of dc743fb's time**, as [the third look](#a-third-look-at-the-full-size) found.
The first saved about 30% of the CPU, half of that with spare memory. It ran on at most four cores.

Figures are user CPU seconds on a busy AMD EPYC virtual machine. The versions of a row ran side by side, once, so under 3% is noise. Every summary was byte for byte that of `4cd1430e`.

| Run | Seed | Before | After | Peak resident, before and after |
|---|---|---|---|---|
| `tessellate`, 1,000 nodes, all 10 minutes | 813 | 412 | 289 | 0.74, 1.19 GiB |
| Its first 100 s, at 20 rounds a second | 812 | 120 | 84 | 0.87, 1.41 GiB |
| `prefixes-12000.toml`, 12,000 nodes, the first 50 s | 814 | 667 | 459 | 10.0, 16.0 GiB |

Wall times, on two cores each, fell by 27%, 25% and 20%. The last row is nearly all cold start, and shared its cores with tests.

## Where the time went

With 2,000 nodes, `Core.Receive` took 36%, `Advance` 18% and `Sample` 8%. The collector took 12% to mark, sending and the attackers' replies 8%, fetching letters 7%, and judging rounds 4%.
No function had over 5%, at 20 rounds a second or with 6,000 prefixes either. Over three fifths is the product, so a lab that cost nothing would not halve a run.

## Each change

The first 100 s of `tessellate`, 1,000 nodes, seed 811. Each row adds to the one before.

| Change | Whose | CPU seconds |
|---|---|---|
| None | | 79.9 |
| A resting node is left alone, and warmed when it wakes; the judge keeps two seconds | The lab's | 68.3 |
| The attackers' replies make less garbage; theirs was 29% of all | The lab's | 69.4: no gain shown |
| Seats change and rounds are dealt with fewer cache misses; a contact is hashed once for both filters | The product's | 66.9: barely over the noise |
| The heap grows by 100% between collections, not 15%, where there is room | The lab's | 56.3 |

**Rests.** A node that serves steps every 750 ms, but the simulator still visited it every 250. Each visit copied its letters on, and fetched its view for one round.
Letters now go straight to the step that reads them. The rounds of a rest are dealt at its end, each for its own time, which changes nothing since nothing reaches the node meanwhile.

**Warming.** The real driver calls `Core.Warm` after a sleep, and the simulator did not. With 6,000 nodes and prefixes, a random half of the steps were warmed, and each was timed.
Steady steps took 400 µs for 458, and those of the cold start 5 to 14% less. It reads about 250 KB a step with 12,000 prefixes. On 32 cores that is some 20 GB a second, which may eat part of the gain.

**The judge's lock.** Each processor marked the nodes sampled in one second, and merged them under a common lock whenever a round was of another second.
Different nodes' rounds straddle the turn of each second, so the merges grew with the nodes, and so did the size of each. That is a serial part that grows with the square of the size. It was found by reading, and is too small to see on four cores.
An even and an odd second are now kept apart, so a processor merges once a second.

**The heap.** By default a run may grow into half the machine's memory, and with `--memory` into seven eighths of that. On 125 GiB, 50,000 nodes get about 70% growth. 100,000 get the old 15% unless `--memory` is given.

## What failed

| Tried | Result |
|---|---|
| Start a tick's dearest batches first (`2713f84a`) | Measured steps of 6,000 nodes were replayed eight ticks at a time on 32 modelled workers. Those were busy for 83.8% of the cold start and 93.9% afterwards; sorted, for 84.1% and 93.6%. Batches of at most 8 gave 84.2% and 94.3%. So barriers do not seem to be the limit, though the model leaves out that seeds are busier at the full size. |
| Warm the view's slots too | 3% of a steady step. Not kept: every daemon would read 115 KB more at each wake, and that was not measured. |
| Warm the sector, the silent hosts, the callers and the open requests too | 2.5%. Not kept, for the same reason. |

## Memory

The estimate was a fifth too low: 6,000 nodes and prefixes peaked at 4.2 GiB at 15% growth, and were put at 3.4. It is now 560 KiB a node, and 16 more for each round a second over four.
Of the live heap, the slots were a fifth, the prefix memory 18%, the filters 9% and the judge's tables 7%. None was made smaller.
The run of 12,000 nodes came after that fit. It was put at 9.9 GiB, and took 10.0 at 15% growth.

| `tessellate`, by the estimate alone | 4 rounds a second | 20 |
|---|---|---|
| 50,000 nodes | 41 GiB | 54 GiB |
| 100,000 nodes | 96 GiB | 120 GiB, which does not fit in 120 GB |

## A second look

A release later the profile was as flat: SipHash 6%, and no other function over 3%. Side by side on one core each, with 600 nodes of `tessellate` for 200 s (seed 77):

| | CPU seconds |
|---|---|
| dc743fb | 72.8 |
| a62bbc58 | 66.6 |
| With no rank for a prefix's safe place, and no look-up of silent hosts while none rests | 66.6 |
| That, built with `-pgo` and a run's own profile | 65.1 |

The last three summaries were the same, byte for byte. Neither change was kept. So small a run gains little from rests and warming, and **half of dc743fb's time is still far off.**
With 2,500 nodes and little flood, a62bbc58 and 2c504bcf took the same time, 175 and 173 s. Brief answers save pings, but their SHA-256 takes 4% of a run, and has no stand-in.

Of the 480 KB that a node holds beside its prefixes, the slots take 140, their open searches 65, the filters 45, the judge's tables 32, and the batch of answers 20.
A node makes 32 KB of garbage a second. Nearly half is that of its draws, and a third the lists of open requests and answers, which are let go and grown again. Those are the places to try. None is the lab's own.

## A broken promise on the way

`prefixes-12000.toml` with 6,000 nodes, 5,400 honest prefixes, no faults and `--duration 80s` (seed 1) breaks independence, at `4cd1430e` too.
0.55% of rounds share over half with an earlier one, and the limit is 0.5%. All its rounds are of a node's first minute. The 50 s of 12,000 nodes gave 0.69%. The cause was not sought here.

## A third look, at the full size

`sim tessellate --nodes 50000 --duration 100s --seed 520917`, on an idle machine of 32 AMD EPYC cores, three times each in turn. That has the cold start, the restarts and the split, closer together than in the 10 minutes.

| | dc743fb | `5827329e` | Ratio of the medians |
|---|---|---|---|
| Seconds | 288, 199, 187 | 141, 125, 118 | **0.63** |
| CPU seconds | 6,885, 5,646, 5,296 | 4,287, 3,812, 3,574 | 0.68 |
| Cores kept busy, in the median run | 28.3 | 30.6 | |
| Seconds for a simulated one, after the cold start | 1.55 | 0.95 | 0.61 |

The first run waited for its host. The ratio includes all that the product has changed since dc743fb, and the first look's gains.
Both kept the promises that 100 s can judge, with 10.4% hostile. No change below alters a summary. Those up to `e7f63e87` were compared byte for byte on 24 built-in scenarios of 100 nodes, and on the run below.

The lies and flood of `tessellate` among 2,500 nodes and prefixes, 80 s, seed 5. Each version had one core, and they changed cores five times a second. Under 2% is noise.

| Change, each on top of the last | Whose | CPU, against none |
|---|---|---|
| An inbox for each station, with prefetch instructions for those and for the judge's tables | The lab's | 0.94 |
| Open requests are found by a mark; lists and bursts make less garbage; fewer hashes | The product's | 0.93 and 0.91 |
| The small tables are warmed too, and the prefetch instructions are gone | The product's | 0.89 |

The daemon warms the same tables. What it gains or loses by that was not measured.

**Inboxes.** A sender used to file each letter in its own pile, by the receiver's tick, and the receiver followed links through every worker's pile. That was two random reads a letter, and 12% of a run.
Now the sender appends to the receiver's inbox under a lock, and the receiver reads in order. Piles, pages and forwarding are gone.

**No barriers.** All workers used to meet 100 times a simulated second. Now a batch starts once all have ended that are 10 ms older, and they meet once a second. That is the gain in busy cores.
A worker that loses its core still holds up the others after 10 simulated ms, so a shared machine gains less.

### The limit

**The wrong guess** was that half of a step is spent waiting for memory. A miss takes 160 ns, and 512 KB come in order in 18 µs, so fetching a whole node should have paid.
Whole runs vary by a tenth here. So each step of one run took a random treatment, and was timed: 6,000 nodes and prefixes, the seconds from 60 to 80.

| Before the step | µs a step |
|---|---|
| Nothing | 434 |
| The memory and the filters are read | 390 |
| All that reflection can reach from the node, its attacker and its judge is read | 371 |
| The same, by prefetch instructions | 379 |

So with nearly every table fetched, and the fetching itself free, a step would still take about 335 µs. The rest is some 400 packets' worth of the protocol, and tables that all nodes share.
At the full size no function but the warming has over 6%. SipHash and SHA-256 have 4% each, and the collector 2%.
Half of dc743fb's time needs another fifth off. The lab's whole share is about a quarter, so that has to come from fewer packets or from the product.

Fifteen treatments were then drawn independently for each step. These are their effects on a steady one, where under 0.7% is noise.

| Treatment | Change | Kept |
|---|---|---|
| Warm the memory | -9.0% | Yes |
| Fetch the receivers' inboxes before posting | -2.7% | Yes, with plain reads |
| Warm the filters; the learner and presence; the open requests; the view's indexes | -1.8%, -1.7%, -1.5%, -1.2% | Yes |
| Warm the slots | -1.6%, and +1.1% in the cold start | No |
| Read a list's entries in a pass before sifting it | -0.9% | No |
| Warm the searches; the judge's handshakes; the attacker and the edge | -0.1%, -0.2%, -0.4% | No |
| Prefetch the directory at each send; the station's own inbox; the judge's directory; its handshakes | +0.4%, 0, +0.7%, +0.1% | No |

### What failed this time

| Tried | Result |
|---|---|
| Fetch the next station during the present one, a few lines at each packet, by an atlas from reflection (`9dc1307e`) | 4 to 8% slower than plain warming. The surveys took 5%, and so did the instructions. Reads of fetched tables still missed. [An earlier try](simulator.md) had saved 10% against no warming. |
| Prefetch instructions in assembly (`19fd0f0d`) | They took 6% of a run of 20,000 nodes, probably in waits for page walks. Go's own reads do as well. |
| `-pgo`, again | 86.8 CPU seconds for 82.5. |
| A stand-in for SHA-256 | Not built. It would save 4%, but the nodes would no longer run the real wire format. |

### Memory again

50,000 nodes held 38 GiB at the end of the cold start, which is 6% over the estimate, so that is now 620 KiB a node.
100,000 are put at 102 GiB, and [took that](twice-the-size.md). On 125 GiB their heap now grows by 24% between collections, where it was 15%. A collection takes 0.2 ms a node, so that should cost about 5%.

**The estimate left out outages.** In `quarter-lost` a survivor draws five times as fast, and holds about 2 MB: extra slots, their searches, and the judge's tables for them.
50,000 nodes went from 31 to 84 GiB under `--memory 68`, with what was made during each collection. The collector then never paused, and a simulated second took 30. Such a run is now put at 94 GiB, which has not been tried.
The estimate counts every survivor of a loss of 15 to 30% of the prefixes as pressed, and still leaves out the larger side of a split.

The next figures are of `quarter-lost` with the loss at 60 s, by sampled heap profiles. The summaries did not change.

| Change | Result |
|---|---|
| Each node keeps its room for answers through a burst (`5827329e`; 800 nodes) | A fifth less garbage in the outage, for 4% more live memory. |
| In its place, the nodes of a process share that room; and a slot takes 256 bytes, not 288 (700 nodes) | 717 MB live in the outage, for 811, and 337 before it, for 399. By the profiles, the slots are a third of the first gain. The CPU is the same. |
| Inboxes shrink at twice their need, not four times | 2% less live, for a quarter more garbage. Not kept. |

What is left of a pressed node is its slots (37%), their searches (13%), the judge's tables (8%) and its inbox (6%). All grow with its draws, so a large cut needs fewer of those.

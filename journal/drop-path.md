# What a flood packet costs

**Problem.** A flood packet cost about 150 ns in the simulator, two thirds of it in `Core.Receive`, and `flood-1000` was too dear to run at 50,000 nodes.
The aim was a third of that, under an attack as strong as before. **It was missed:** the run is 1.5 times cheaper.

Figures are CPU seconds on a busy 32-core AMD EPYC virtual machine. Its cores differed by a quarter, so the versions of a comparison ran at the same time on the same cores.

| Seeds 1, 2, 3 | `3c43848` | `9a8b907` | Times cheaper |
|---|---|---|---|
| `flood-1000`, 1,000 nodes, 120 s | 150, 150, 152 | 102, 105, 102 | 1.46 |
| `liars`, 2,000 nodes, 120 s | 105, 97, 103 | 94, 87, 92 | 1.12 |
| `tessellate`, 500 nodes, 10 minutes | 90, 95, 94 | 83, 90, 86 | 1.08 |

Nothing larger than 6,000 nodes was timed. The short runs are mostly a cold start, which gains most: at 2,000 nodes the first 70 s of `flood-1000` were 1.65 times cheaper,
and the next 40 s 1.43 times (one run against `148457f`, with the `View.Find` change below, which was not kept).

## Repeated pushes

A node remembers 256 proven pushes by their cookie, for up to 2 s, and drops a repeat before any hash. A forger can't fill in an honest node's cell, since it lacks the cookie.
A beggar is heard again after each step, and a favour is asked again while a token is left for anyone. So two things are lost, for 2 s: a second announcement by a host that was forgotten
since its first, and a peer's second introduction if its first named an address that is not admitted.

| `BenchmarkPushFlood`, ns a push | Without the table | With it |
|---|---|---|
| 64 sources in turn | 72, 74, 71 | 38, 37, 37 |
| 20,000 sources in turn | 80, 79, 78 | 80, 78, 77 |

**The gain rests on a habit of the lab's attackers,** who send about 24 packets from each identity within seconds. A flooder who takes turns among thousands costs a node what it did
before. The table is kept because it takes 17% off `flood-1000` (2,000 nodes, 110 s: 238 s to 198 s), and 2 KiB a node. On `liars` its gain is within the noise.

## Volleys

The attackers drew a kind for every packet, so the processor guessed wrongly at several branches of each. They now draw one for a volley of up to 16 packets from different sources,
which is encoded once. A step has at least 16 volleys, or single packets. The ratio, the mix and the sources are the same. This also flatters the victim's own branches a little,
in the testbed too; a real flooder need not be so orderly.

## Did the attack weaken?

Both changes alter a run's random numbers. These runs have seeds 1, 2 and 3, and last 6 minutes (`tessellate` 10; the others start from `148457f`). All promises held, nobody starved, and the delivered ratio was the same.

| Hostile share, % | Mean, before | After | Worst node, before | After |
|---|---|---|---|---|
| `flood-1000`, 300 nodes | 10.11, 10.18, 10.15 | 10.20, 10.16, 10.19 | 11.3, 11.3, 11.3 | 11.4, 11.4, 11.2 |
| `neighbours`, 400 nodes | 10.04, 10.07, 10.02 | 10.04, 10.09, 10.06 | 11.4, 11.2, 11.1 | 11.4, 11.3, 11.2 |
| `revolve` with a flood of 100x, 400 nodes | 9.87, 9.85, 9.87 | 9.86, 9.82, 9.84 | 11.4, 11.0, 11.1 | 11.1, 11.1, 10.9 |
| `tessellate`, 500 nodes | 10.10, 10.16, 10.11 | 10.10, 10.15, 10.13 | 11.9, 11.5, 11.4 | 11.5, 11.4, 11.4 |

Honest neighbours got 0.73, 0.73 and 0.71 of their due before, and 0.73, 0.78 and 0.81 after, which looked like a weaker attack. Over 11 seeds it was 0.735 before and 0.727 after,
each give or take 0.015. Volleys without the table gave 0.768, give or take 0.010.

## What else was tried

One run each. Differences under about 4% are noise.

| Change | Gain | Kept |
|---|---|---|
| Classify a packed entry without unpacking it; warm both its ends | with the next row, 4% of `liars` and 2% of `flood-1000` | yes |
| Fetch ahead what a step's announcements and the judge's look-ups need | about 1% by the profile | no |
| Search only the special ranges of an address's first byte; a shorter way past the judge; fetch the counters of unowned addresses ahead | not timed apart; about 6% of the first profile | yes |
| SipHash unrolled in Go, 14 ns against 16; no nil checks that read a table's first line | none in a run | no |
| A byte for each slot, so that `View.Find` scans 160 bytes | under 1% of `liars` (three runs), 2% of `flood-1000` | no |
| Profile-guided optimisation | 5% of `flood-1000`, 1% of `liars` | no: a stored profile goes stale |
| Favours that return before they hash when out of tokens | not built: the hash marks a prefix as having asked, and unmarked flooders would take the tokens kept for rare askers | no |

**A wrong guess.** Fetching ahead was expected to save a tenth, since every new caller misses the cache three times. At 6,000 nodes the time mostly moved into the fetching.

**What is left.** In a steady `flood-1000`, pushes take 26% and pulls 16%, most of which are answered. SipHash, at 8%, is the largest single function.
The rest is cache misses spread over many functions, as in [simulator.md](simulator.md).

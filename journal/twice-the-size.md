# The full size at 20 rounds, and twice the size

## Question

Does the design stop anywhere short of 100,000 nodes, or of 20 rounds a second among 50,000? Neither had been run. Each fills most of a machine's memory, so each was run once, on a seed drawn beforehand, on 20 cores.

## Result

Every promise held in both, and nothing was changed for them.

| | `tessellate --nodes 100000` | `twenty-rounds-50000.toml` |
|---|---|---|
| Commit; seed | b8c71f67; 404512 | 32445dd1; 409077 |
| Prefixes; fakes | 17,800; 400,000 | 12,200; 200,000 |
| Samples judged | 4.2 billion | 10.0 billion |
| Hostile: mean; worst node | 10.2%; 12.0% | 10.1%; 11.7% |
| Lucky streaks, against independent draws | 1.00 ± 0.07 | 0.99 ± 0.03 |
| Slowest start; from when the floor could be met | 45.7 s; 36.7 s | 51.2 s; 36.0 s |
| A newcomer's median; 99% after the heal | 15.4 s; 12.8 s | 19.5 s; 17.0 s |
| Longest wait to be sampled | 99 s | 43 s |
| Nodes with half of their due, allowing for noise | 94.8% | 98.5% |
| Minutes; core-hours | 44; 14.3 | 23; 7.6 |
| Live heap, when steady; at most | 77 GiB; 99 | 42 GiB; 82 |

## What they show

- **Evenness inside a prefix is what wears thin with size.** The largest crowds double, and a prefix's samples grow by only a third. So the longest wait came within 21 s of the promise, and a longer run might [starve a node](bugs/open/k15-crowd.md).
- **A fast caller adds 4 s to each start,** since the first view waits for enough seats.
- **The heap's peak sets the size.** At 20 rounds it was twice the steady heap, with what was made during that collection. We took 50,000 for want of time. By that peak about 70,000 would fit in 125 GiB, or more with a tighter `--memory`.
- [The estimate](simulator-speed.md#memory-again) of 102 GiB for 100,000 nodes was right: the heap reached 104, under `--memory 114`.

## The full size once more

`tessellate --seed 427021` kept every promise on the finished product (980aaf50), in 5.8 core-hours. [The results](../docs/results.md#fairness) have its figures. Its slowest start took 50.0 s, where three other launches of this size had 43.9 to 51.2 s. Such a node starts among the first, and waits 18 s for the floor.

## On 0.8.2

`tessellate --nodes 50000 --seed 901709 --measures --memory 85` kept every promise at 37dd9a1f, in 38 minutes on 11 to 22 cores. The seed was fresh, and this was its only run. The results page now has its figures, which are within 2.8 s and 0.1 points of those of the seed 427021. A serving node writes to 2,600 addresses in 30 s, where it wrote to 2,300. One change to the core came later: 44e9ab2b, to renewals.

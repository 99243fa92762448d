# The census counts draws, not the memory

## Problem

Nobody could check the assumption behind every promise. Under a hundredfold flood `status` said "Nothing to do".

## What to count

| Source | For | Against |
|---|---|---|
| The memory | It names nearly every prefix | It holds ghosts, and "proven" marks hosts that may have left an hour ago. Walking 65,000 entries needs the node's lock, or a large copy. |
| A crawl on demand | Exact | 12,000 more handshakes: ten minutes of the node's usual load |
| **The verified draws** | Free, uniform over what answers, and the very thing that samples are dealt from | An estimate: 6,000 draws give a 15% holder ±0.9 points |

The draws were chosen by reasoning; the others were not built. The report carries each drawn address with its weights, so that the command can regroup it
by a map that the daemon does not have.

| `go test -bench . ./internal/census`, 65,000 prefixes | |
|---|---|
| Recording a draw, which yields four samples | 0.26 µs |
| The copy under the node's lock | 68 µs |
| Finding the largest holder, under the lock, at most every 30 s and only when asked | 0.9 ms |
| The whole report | 4.3 ms |

## A holder's prefixes

At first (`f3f0953`) they were its part of the *distinct* prefixes drawn in 5 minutes, scaled to the live count, which is exact in a still network. The simulator showed the fault: at 1,500 nodes with churn,
attackers in 134 prefixes were reported as 127 ± 2, and 12 of 1,132 reports covered the truth. Prefixes that came and went had swollen the divisor. Now they are its share of the draws times the live count,
which churn does not bias. Only where 2 minutes draw every prefix eight times are distinct ones counted.

## What has appeared

The core says when a prefix enters its memory, which ghosts cause at will. A Bloom filter would fill up and call every old prefix new, and a queue would let ghosts push the real arrivals out.
So each minute keeps at most 1,024 arrivals, halving by a secret hash, and a kept one stands for those dropped. With 100 ghosts a second, 1,200 true arrivals among 12,000
get an error of about ±470, but no bias: a test holds the intervals to their 95%.

Appearances make no alarm. With 3% of nodes replaced each minute, a tenth or more of the prefixes is always new, which is as much as the attack to be seen. The alarm is for *net* growth.

## Holders without a map

A block is 256 prefixes, an IPv4 /8 or an IPv6 /20. Above 5,120 prefixes none can reach 5%, and with `asmap` no AS can pass 2%. So as first planned, the holder's signal could never have fired in a large
network. Hence `census-asmap`, a map that only observes.

## The page

It was to use html/template. Linking that in raised the binary from 17.7 to 22.1 MB, and an idle daemon from 14.4 to 16.2 MB of RSS.
The page has little but numbers, so one function formats it and escapes every string.

## The signals' thresholds

`go test ./internal/census -v -run 'HourOfChurn|IsSignalled$' -nodes N -seed S` puts a recorder in every simulated node.

| | Highest in an hour of 3% churn (9 runs, 15 to 500 nodes) | Threshold | Fired after the attack began |
|---|---|---|---|
| Unasked packets a second | 7.3 | 25 for 2 minutes | Tenfold flood: 103 to 168 s. Hundredfold: 95 to 125 s |
| Growth | 3.8% of 12 prefixes; 1.4% at 500 nodes | 5%, and 6 prefixes | A tenth arrives, with ghosts: 77 to 133 s |
| One block's share | 21% of 12 prefixes; 4.3% at 500 nodes | 5.8%, and 6 prefixes | The same, in one AS: 155 to 230 s |

- Growth at first also had to pass the root of the network's size. At 80 prefixes that is 8.9, and 14 of 76 nodes never signalled the arrival of 9. The term went.
  The lab's churn replaces each node that leaves, so it holds the size steady. A small network whose joins and exits are independent will sometimes signal growth that is real but harmless.
- Answered pulls at first counted as unasked. A seed of a large network gets a pull from every newcomer, so they were left out. That was reasoned, not measured.

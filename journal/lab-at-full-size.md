# What the lab itself costs a host, and what it costs a client

On 1,000 one-core hosts (b3da1c1) the lab's processes took 11% of a core and the tunnels 12%. The aim was to cut both with the same load, waits and judge.
Figures are percent of a core, from four relaying hosts of 50 nodes on loopback, `tessellate` without its faults. The two labs had the same product, and shared the same cores at the same time. The machine was busy.
**Nothing here ran on real hosts.**

## Where it goes, and the floor

| Steady, by `perf` | | Ours to cut? |
|---|---|---|
| The product's Go client, with its wake-ups and garbage | 3.0 | No: it is under test |
| Uplink | 0.8 | Yes |
| Judge | 0.4 | Little |
| The kernel making a datagram of each flood packet | 1.2 | No: it is the load |
| The attackers' other socket work | 0.7 | Some |
| Their signatures and keys, and the rest | 1.0 | Keys only |

So about 5.3 of 7.1 is the floor. In a node, `recvmmsg` for the flood is 12%, and the lab's own code 4%.

## On the host (kept)

Letters between a node and the uplink or the attackers now pass through mailboxes in shared memory. They were packed already. A mailbox restarts at its first byte whenever it is empty, since a ring would touch all its 4 MiB.
The flood's datagrams are filled up to three sizes, so that fewer calls send them, and the attackers keep their latest keys. These were not measured one by one.

| Old, new | Host process | Attackers | Nodes | Flood delivered |
|---|---|---|---|---|
| Steady, three runs | 3.98, 3.69 | 2.66, 2.31 | 10.8, 10.6 | 110, 110 |
| | 5.16, 4.89 | 2.94, 2.56 | 12.3, 12.1 | 115, 115 |
| | 5.89, 5.57 | 3.19, 2.80 | 13.8, 13.5 | 111, 111 |
| 15 to 35 s, the same runs | 2.75, 2.48 | 2.98, 2.47 | 15.4, 14.9 | |
| | 4.21, 3.94 | 3.83, 3.09 | 20.8, 19.8 | |
| | 4.21, 3.97 | 3.51, 2.92 | 19.9, 19.0 | |

The lab's processes take 0.91 of what they did, and 0.88 in the cold start: about 1.2 times the floor. We had expected half as much again of a gain.
The first version made starts dearer, because taking the size of a tap allocated one.

**A build with cgo costs more than all this gains.** It cannot set the timer slack, and the host process took 6.2 for 4.2 in one run side by side. The manual now builds without it.

**The whole flood through the mailbox** (lost, a70e154) takes the attackers from 2.5 to 0.9 and the nodes from 11.2 to 10.0. But a real flood makes its victim's kernel do that work, so the load would not be the same.

Not built: a client of the lab's own in place of the product's (under 2 points, and the real one would go untested), and one nonce for all hostile signatures (0.25).
Start-up has no slack of ours. The plan takes 0.7 s, before the start, and a node's 13 ms go to the product's packages and key file.

## Between hosts (kept)

The trials in [real-hosts.md](real-hosts.md) fit 86 µs a datagram and 79 µs more for each IP packet, out and in. That gives 12.7% for the full-size run, which measured 12.

Both hops of a relayed letter waited about alike, 150 and 100 ms, and a host sent 517 datagrams a second. Now a host writes to its whole column in one burst every 175 ms, and each datagram says when the next is.
Its row aims just before that, so the second hop hardly waits. That needs no agreement of clocks, which a fixed timetable would. A letter that misses the burst takes a second one, so the worst case is no dearer than before.
The envelope went from 49 bytes to 20.

| 1,000 hosts | Before, by calculation | Now, 1,000 uplinks stepped in one process |
|---|---|---|
| Datagrams a second | 517 | 363 |
| Mean and longest wait, both hops | 150 and 300 ms | 135 and 300 ms |
| Mean letter (now measured on four hosts) | 179 bytes | 150 |
| The tunnel, by the fit | 12.7% | 9.7% |

The stepped hosts have no jitter, so real ones will send more; each reports its datagrams. Bursts every 200 ms would save 0.5 more, but lengthen both waits, and a late reply earns a retry.
With one datagram a neighbour in the whole 300 ms, and no envelope, the fit gives 7%.

## Do late clients lose rounds? Yes

Of the 81 slow nodes on hosts that seemed sound, most came in groups of two to six with the same window, two or three rounds short. Five clients share a phase. Their hosts had 4 to 9% stolen, and a longest stall of 0.11 to 0.23 s.

`WhenDue` drops a round that it holds if its reader is 250 ms late. The heartbeat came every 250 ms, and so could miss up to that much of a standstill.
We froze one host twice for about 0.4 s. Its longest stall read 0.21 s, and 29 of its 50 nodes "served 76 samples a second", though their clients had been given the missing rounds in time.
So those hosts probably did stand still for over 0.25 s. We found no lateness of the lab's own making: an undisturbed host was at most 0.01 s late.
One thing is unexplained. On two cores that were 97% busy, two of four hosts counted about 15 missed rounds each with a standstill of only 0.03 s, and three nodes were slow. `WhenDue` also drops a round with an expired peer, which that count would include.

Judging a held round at its due time would end these failures. We did not, since a real application on that machine would lose the round too, and a stall excuses nothing.
Hosts now also report their standstill by the uplink's 25 ms tick (0.44 s in that trial) and the rounds that late clients dropped. `report` counts the failures on sound hosts by both measures.

## False suspects

Four nodes that were due 20,000 samples or more in two minutes seemed to starve. Each host drew its sightings by independent lots, so a node's kept sightings were a Poisson process, and among 12,000 such nodes some had a long gap.
Now the hosts' lots for one node and half minute are evenly spaced. With an ideal sampler on 1,000 hosts, the longest wait is 95 s thinned and 90 s exact, in parts of 48 KB at most.

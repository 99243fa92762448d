# Real hosts

The aim was 50 node processes on each of 1,000 one-core hosts, to be run only if smaller runs predicted a pass. They did not. [docs/results.md](../docs/results.md#real-hosts) has the table.

## Where a host's core goes

At 50 nodes, over the first 135 s of three hosts: nodes 20–24 s or a little more, the tunnel 14–18 s, attackers 7–14 s, clients and judge 4–6 s. Slow hosts also lost a fifth to a third of their
time to the hypervisor. A host passed about 2,500 packets a second each way through its tunnel, and some 11,000 on loopback.

The steady load would fit. The bursts do not. In a cold start each node sends several times its usual packets, and every honest list or push earns it a hundred hostile ones. At the start of a
split every node takes a census at once. Both times the host's clients wait behind its nodes, and "steady" forgives only one late round.

## What each run taught

| Run | Finding |
|---|---|
| 20 × 50 | Clients stalled during the cold start. Nothing else broke. |
| 100 × 50 | Hosts at 87% in the median; the slowest never caught up. Fairness held, since overloaded nodes refused. Several hosts also had dead tunnels. |
| 100 × 25, real faults | 14 nodes were slow as the partition was applied; the three slowest were on one host. Two newcomers behind the partition took over 100 s after it; their one honest seed was on the same host, so a tunnel that stayed down is the likely cause. |
| 300 × 25 | Half the nodes stalled at some moment, and 56 started late. |
| 100 × 10 | The three slowest starters were all on one host. The cause was not found. |
| 20 × 35, 100 × 20 | Only the first seconds of the split broke "steady". That points at the census, which was added to make refusals faster. |

## Two faults of the test

- **50 samples "unverified" and at least two stale by up to a second, at 100 × 50.** The judge forgot an answered challenge after 5 s, so an answer to a late retry went unrecorded. It now remembers them for 30 s
  (`9deb6d5`), and no later run has shown one; but none was as overloaded, so the cause is inferred. Many hosts of that run stood still for 3–5 s at a time. The Go client checks expiry
  before the harness reads its clock, so a stall between the two would explain the stale ones.
- **240 nodes "served in a deep cut" at 100 × 25.** The partition was declared to last 15 s longer than it did, and they had recovered. The run at 20 × 25 declared it to within 3 s.

## Wrong guess

That waking four times a second had made the nodes cheap enough. It had, for the nodes' own work. But a tunnelled packet costs more than the handshake that it carries, and joining was never costed in packets.
The next step is a cold start that crawls less, and a census spread over a few more seconds.

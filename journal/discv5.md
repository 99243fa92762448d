# The comparison with discv5

## Problem

A team that needs random peers would most likely reach for go-ethereum's discv5. A claim to be cheaper is worth something only
if discv5 runs at its best, and both systems are counted in the same way.

## Method

`go -C bench run ./cmd/versus -seed S -warmup 30s -duration 15s`, with go-ethereum v1.17.10.

- 1,000 identities on loopback, in 170 /16s. The 800 hostile ones sit in 17 of them. They run unmodified code: no flood, lie, churn or delay.
- Each system has a process of its own. CPU is that process's user and system time, divided by all samples taken, so answering
  counts as much as asking. Packets and bytes (UDP payload) are counted as they are sent, by a wrapper on each socket.
- A client takes 20 samples four times a second. Each sample must match the key and address of a real node, be at most 30 s old,
  and come from an address that this node's socket has heard from in the last 30 s.
- discv5 prefetches from four `RandomNodes` iterators and pings ahead of the client. The cached variant reuses a ping for 27 s.
  Its tables start full, and only the 200 honest nodes have clients; the others answer and keep their tables.
- peersample runs with its defaults, and joins through four seeds. All 1,000 nodes have clients, since a node draws whether it is asked or not.

## Runs

On a 32-thread Xeon virtual machine that other work kept busy (load average 20 to 60), which raises both systems' CPU times.
No sample was bad, and every system served at least 79.5 samples a second on average.

| Seed | Commit | System | Hostile share (worst node) | CPU a sample | Packets | Bytes |
|---|---|---|---|---|---|---|
| 103 | 7a3fb5f | discv5 | 80.1% (84.8%) | 754 µs | 3.42 | 978 |
| | | discv5, cached pings | 80.4% (85.3%) | 591 µs | 2.08 | 827 |
| | | peersample | 10.2% (14.5%) | 25.9 µs | 0.53 | 135 |
| 104 | e4383a8 | discv5 | 80.3% (84.6%) | 762 µs | 3.45 | 985 |
| | | discv5, cached pings | 80.1% (85.2%) | 583 µs | 2.10 | 844 |
| | | peersample | 9.8% (15.2%) | 28.2 µs | 0.72 | 143 |
| 105 | e4383a8 | discv5 | 80.2% (84.8%) | 675 µs | 3.44 | 980 |
| | | discv5, cached pings | 80.2% (84.3%) | 549 µs | 2.03 | 822 |
| | | peersample, run apart | 10.0% (13.5%) | 22.6 µs | 0.72 | 143 |

A time limit cut seed 105 short, so its last row is from `-systems peersample` five minutes later.

Against the cheaper discv5, peersample takes 21 to 24 times less CPU and about 6 times fewer bytes. With 100 s of warm-up
(seed 106), cached discv5 took 563 µs, 1.90 packets and 802 bytes, so the short warm-up costs it little.
Our packets rose between the two commits because crowded nodes announce themselves more; see [speed.md](speed.md).

## In one run

Later ratios divided figures of different runs. Here our first version, 1accaed, and draft 4 took three turns each on 20 cores of an idle AMD EPYC. Each turn ran `versus -systems discv5-cached`, and then its own checkout's `versus -systems peersample`, with the same seed and the default times. No sample was bad, and each system served 80 a second.

| Seed | discv5, µs | 1accaed | discv5 again | draft 4 | discv5 over ours | Ours over 1accaed |
|---|---|---|---|---|---|---|
| 917411 | 650 | 20.3 | 609 | 14.7 | 41.5 | 0.72 |
| 917412 | 608 | 20.6 | 590 | 14.5 | 40.7 | 0.70 |
| 917413 | 588 | 19.5 | 601 | 14.1 | 42.5 | 0.72 |
| Packets; bytes | 2.02; 826 | 0.53; 121 | 2.02; 822 | 0.60; 55 | 3.4; 15 | 1.13; 0.45 |
| Hostile | 80% | 10% | 80% | 10% | | |

**discv5 takes 41 to 43 times our CPU, so the goal of 50 is missed.** That needs 12 µs. The window is a network's first minute, when every host is met for the first time and must sign.

## What went wrong on the way

- **A small network flatters us.** With 100 nodes that all had clients, discv5 took 892 µs a sample (750 cached) on a quiet machine, probably
  because more of the records in each reply are repeats. Clients on all of 1,000 nodes would need over 50 cores, hence only the honest ones.
- **Young tables.** Joining through four bootnodes (seed 101), discv5 drew only 56% hostile, as nodes without clients were little known.
  It took 705 µs, and 570 cached, at 70 samples a second; peersample took 26.4. Tables now start full.
- **Too few pingers.** With four (seed 102), uncached discv5 served 65 samples a second at 629 µs; cached took 573 and peersample 31.9. It now has 16.
- **A hang.** One run (seed 104) never finished closing its discv5 nodes and gave no figure. Nodes now end with their process.

## Limits

- One process holding 1,000 nodes shares wake-ups, the scheduler and the garbage collector. A node alone in its process costs more, in both systems.
- discv5 is charged for the upkeep of 800 nodes without clients.
- Loopback has only 254 /16s, so the prefix memory is small. peersample verifies 20 draws a second at any size.
- peersample gives about four samples for each draw, and discv5 draws each one anew. Part of the saving is that trade of independence for cost.
- The worst node's share is over some 1,200 samples, so it is far noisier than the 5-minute figure that is promised.

# Replies that a flood can't displace

## Problem

`short-of-cpu` gives a fifth of the nodes one turn a second at a socket of 512 packets. At 50,000 nodes, 158 of them refused and 1,174 took up to 222 s to serve. A full socket drops what comes last, and attackers answer first,
so such a node hears little but attackers, and rightly refuses. Newcomers had it worst: a crawl earns a hundredfold flood. The audit then showed the same with real daemons and a real kernel.

We had left this alone, because a second socket for replies would beat the lab's flood but not one made of false replies.

## Options

| Option | Verdict |
|---|---|
| A larger buffer | Already asked for. A stock Linux grants 416 KB, and a default can't need `sysctl`. |
| Fewer pulls, or more retries | The first shrinks only the lab's flood. The second is the trap that the design names. Not built. |
| A socket for replies, chosen by a secret tag in the nonce | A tenth of the peers that we ask are hostile, and each learns a valid tag. With 8 such sockets and 3 hostile requests a step, a third are spoilt. On paper only. |
| A kernel filter that drops gossip after an overflow | One burst every 30 s would then stop a node from hearing newcomers and beggars. Not built. |
| A connected socket on the same port for each peer that was asked (`7afc604`) | The kernel sorts by source, so a hostile peer can fill only its own. No secret, no change to the protocol, no privilege. |
| **That, and one socket for pings and challenges** (`56118de`) | The first keeps the node serving, and this keeps it sampled. |

Real daemons that run 100 ms in each second, one run each of `audit/trials BINARY DIR overload`. Each cell is a serving daemon, and a newcomer.

| Junk | | One socket (`753f3ec`) | Connected sockets | And one for challenges |
|---|---|---|---|---|
| 20,000 packets a second | Calls refused | 12%, 0 | 0, 0 | 0, 0 |
| | Sampled, against a quiet node, in the worst minute | 57%, 57% | 78%, 89% | 98%, 103% |
| A burst as it is frozen | Calls refused | 98%, 100% | 0, 0 | 0, 0 |
| | Sampled | 16%, 12% | 79%, 71% | 98%, 94% |

Connected sockets alone help the second figure more than we expected. Among 52 daemons a challenger is often a peer that was asked too, which would not be so among 50,000.

In the simulator, at 10,000 nodes on seed 601, 18 refusing nodes and a slowest start of 215 s became none and 55 s (`3e086e1`). The run of 50,000 that had failed held on the same seed, with a slowest start of 40 s (`378a3f5`).

## Cost

Nothing is opened until the socket has overflowed. Until then a step costs one more `getsockopt`. From `go test -bench . ./internal/udp`, one run on a busy machine:

| | |
|---|---|
| Opening and closing a peer's socket | 14 µs |
| A flood packet, sent and read over loopback, with 0, 32 and 512 of them open | 3.8, 3.7 and 8.7 µs |

The kernel searches all the sockets of a port for each packet. A serving node has a few dozen requests open, so the last figure applies only to a refill or a census.

The loop used to pace itself by the packets that it read. Seven datagrams of 60 KB fill a stock socket, and looked like an idle one. It now goes by the socket's fullness too.

## What a second reader broke

| Fault | Fix |
|---|---|
| A connected socket reports an ICMP error ahead of its data. One forged error a step hid a reply for good. | Read again after an error. |
| A peer's socket held 10 KB, so 16 forged packets silenced a seed, where the common socket needs 512. | It is as large as a stock socket, and the sockets are read in turn. |
| Any drop, even for a bad checksum, counted as an overflow. | Only with the socket half full. |

## Left

- A flood of challenges still displaces honest ones. Telling them apart needs the cookie's hash in the kernel, which classic BPF could hardly hold.
- The simulator's queues are kinder than the kernel's. Each holds 512 packets of any size, as its one socket always did, where a real one holds 332 challenges or 184 lists. It also reads them in strict priority, and knows no ICMP.
  The testbed's transport has no such queues at all. So the evidence for the real thing is the audit's trials and the tests of `internal/udp`, all on one recent kernel.

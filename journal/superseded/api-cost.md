# What the local API costs

## The problem

The daemon may spend 100 µs on a sample, with a goal of 50: 1,000 to 2,000 µs for a round of 20. A tight loop through net/http and Connect took
164 µs a round for client and server together, so the API looked cheap. That guess was wrong. A real daemon sleeps for 250 ms between rounds, and
there the same call cost it 600 to 800 µs, as much as the whole protocol.

`perf` and `strace` on sleeping daemons showed why:

- Every layer runs with cold caches. net/http and Connect took 39% of the daemon's CPU, spread thinly: no function of theirs stood out.
- The first ordinary system call wakes the runtime's monitor thread, which polls every 20 µs until the process is idle again: 9%.
- Building and marshalling the message took about 7%, and a reply over 4 KiB took two writes.

## Method

About 24 daemons in one network on 127.X.7.1, with 32-byte service keys, the variants side by side. A raw-socket client asked each for 20 peers four times a
second for 30 s. CPU is the sum of `/proc/PID/task/*/schedstat`, less that of three daemons with no client (595 to 756 µs for each 250 ms).
The machine was a 32-core Xeon virtual machine **shared with other work, at a load average of 38 to 95**. Compare figures within a column;
the latencies include waiting for a core.

## Options

The API's CPU for a round, in µs, in two runs:

| Server | Protobuf, run 1 | Run 2 | JSON, run 1 | Run 2 |
|---|---|---|---|---|
| net/http and Connect (commit 7a3fb5f) | 612 | 818 | 806 | 1,050 |
| The same with raw reads and writes | 431 | 563 | 649 | 823 |
| Shortcut, with protojson (not committed) | | | 363 | |
| **Shortcut, appending the reply** (commit d505c2b) | **120** | **237** | | **296** |

The shortcut (`internal/daemon/shortcut.go`) recognises a plain `Sample` request before net/http sees it, and answers with one write. Anything unusual
goes to net/http, which now has the raw calls too; add an unknown header to measure that path. The price is a small request scanner and two more
encoders. A fuzz test holds the scanner to net/http's parser, and other tests hold the replies to Connect's and the encoders to protobuf's.
A private framing for the Go client was not built: it would be a second protocol, and would not help curl or Python.

The Go client makes `Sample` calls on the caller's goroutine, over connections of their own, so that a `Status` call does not end the shortcut.
It cost a seventh as much as the daemon: 16% of the lab's host process was protobuf, and 14% `http.ReadResponse`, waiting included.
It now reads a round straight from the bytes (`apiconv.ParseRound`, which replaced the decoding of messages, for streams too), recognises the daemon's usual
head, and uses raw system calls. With 60 nodes on one core the host process, judge included, fell by 35% (one profile of each, side by side).
The daemon, for its part, does not decode again a call that repeats the last one byte for byte; that had been 3% of its CPU.

### Runtime settings

The daemon's whole CPU for each 250 ms, in µs:

| Setting | net/http | Shortcut, run 1 | Run 2 | Resident MiB |
|---|---|---|---|---|
| **GOMAXPROCS=1** | 1,327 | 814 | 832 | 16.2–16.9 |
| GOMAXPROCS=2 | 1,524 | 773 | 863 | 16.3–17.2 |
| GOMAXPROCS=32 | 1,724 | 858 | 963 | 17.4–17.8 |
| GOGC=25 | 1,367 | | | 15.7 |
| GOGC=400 | 1,313 | | | 28.0 |

One thread is clearly best for the long way, which gRPC still takes, and no worse than two for the shortcut. The collector's setting buys 1% of CPU
for 11 MiB, so it stays at its default. Replies are never compressed; that was not measured.

## Each way of asking

`go test -run '^$' -bench Daemon -benchtime 200x ./cmd/peersample` at commit 0b9780a, on the same loaded machine: 25 daemons, a round every 25 ms.
Each cell is the daemon's whole CPU for a round (54 µs with no client), and then the client's median and 99th-percentile wait, all in µs.

| Way | 1 peer | 20 | 100 | 1,000 |
|---|---|---|---|---|
| Go client | 281, 633, 3,069 | 328, 775, 2,197 | 387, 990, 3,516 | 835, 2,917, 8,723 |
| JSON, connection kept | 299, 725, 2,644 | 373, 896, 5,747 | 412, 951, 5,228 | 1,057, 1,740, 4,292 |
| Stream | 377, 1,161, 1,856 | 429, 745, 1,938 | 739, 1,084, 3,073 | 2,843, 4,153, 7,699 |
| gRPC | 826, 1,444, 3,359 | 964, 1,695, 4,898 | 1,358, 2,121, 4,396 | 3,575, 5,038, 12,178 |
| A curl process | 948, 14,514, 21,301 | 962, 14,680, 20,672 | 1,200, 14,559, 21,039 | 2,992, 15,306, 22,180 |
| `peersample sample` | 646, 9,425, 43,586 | 848, 10,627, 14,144 | 1,106, 12,911, 21,451 | 2,849, 18,345, 28,647 |

The stream's wait runs from the draw, and is overstated by up to 1 ms. The daemon stayed between 17 and 21.5 MiB resident, with only 25 prefixes.

No paced run on the loaded machine met the goal of 1 ms at p99; a repeat at a load of 30 gave 4.4 ms for the Go client. A tight loop on one thread
(`go test -run '^$' -bench Round -cpu 1 ./internal/daemon`) takes 68 µs for a round of 20, with a p99 of 384 µs, but says little about a sleeping daemon.
Unary gRPC is the dearest way to ask; the stream is cheaper for such clients.

## Second pass

The goal is 2 µs for `Sample(20)`. Old and new ran alternately on 32-core virtual machines that ran nothing else, a fresh one for each comparison, with shared hosts.
Old is 7aa0378 and new is e0e3278, both as they were before a rebase that left this code alone.

### The library

Two changes were kept:

- **Masks** (c4819eb). Addresses are masked as numbers, and IPv6 ones are spelt out in a pass of their own, because reading 16 bytes just written as two halves stalls.
  Spelling them in an array literal did not cure that. A round's repeats are copied.
- **Keys as strings** (278e20c). A service key is copied once, at seating, so a `Peer` has 160 bytes, not 208. The price is an allocation for each keyed seating, and one for each key in the Go client.

`Sample(20)` in µs. Hosts differed more than commits did, so compare only within a letter. A to D are Zen 3; E is four Zen 5 cores of a busy machine.

| | IPv4 | IPv4, 32-byte keys | IPv6 | IPv6, 64-byte keys |
|---|---|---|---|---|
| A, old | 3.12, 2.32, 2.04 | 2.60, 2.40, 2.20 | 2.52, 2.49, 2.47 | 2.60, 2.46, 2.53 |
| A, masks | 2.02, 1.94, 1.86 | 2.03, 1.99, 2.00 | 2.19, 1.97, 2.04 | 2.09, 1.93, 2.22 |
| B, masks | 3.02, 2.58, 2.97 | 2.88, 2.39, 2.94 | 2.94, 2.57, 2.64 | 2.85, 2.76, 2.96 |
| B, both | 2.59, 2.30, 2.24 | 2.63, 2.51, 1.60 | 2.65, 2.45, 1.62 | 2.81, 2.31, 2.07 |
| C, old | 6.10, 3.34, 3.01 | 4.55, 4.00, 3.58 | 4.14, 3.53, 5.20 | 3.84, 4.45, 4.46 |
| C, both | 3.14, 3.05, 2.61 | 3.50, 3.23, 2.74 | 4.41, 4.13, 3.88 | 3.33, 3.64, 3.59 |
| D, old | 2.75, 2.54, 2.86 | 2.84, 2.45, 2.68 | 2.96, 3.13, 3.65 | 2.76, 3.09, 2.88 |
| D, both | 2.05, 1.87, 2.24 | 2.25, 1.97, 2.29 | 2.58, 2.10, 2.70 | 2.10, 2.22, 2.12 |
| E, old | 1.80, 1.41, 1.60 | 1.63, 1.34, 1.64 | 1.81, 1.54, 1.68 | 1.81, 1.53, 1.61 |
| E, both | 1.36, 1.10, 1.27 | 1.38, 1.10, 1.27 | 1.28, 1.12, 1.38 | 1.31, 1.19, 1.27 |

That is a gain of about a fifth, and **still a miss on Zen 3**. `SampleInto` fell from 1.2-1.8 to 0.95-1.2 µs in D, and `Sample(1000)` from 83, 82, 89 to 63, 54, 53.
A round after a sleep did not gain: 7 to 14 µs against 5 to 12 in D, but 24 to 29 against 30 to 44 in C.

What is left is the allocation, over 1 µs, and the boot clock's system call. The benchmark's heap holds 1,000 stopped nodes, so new memory is never in the cache.
Deriving the boot clock from Go's clocks was again not built: it would put a guess under the promise of freshness, and help only calls that follow each other closely.

### Over the socket

The worst gap was that streams and gRPC still built a message for each peer. They now have codecs that append the bytes. The encoders, the parser and the CLI also copy a large round's repeats.
The benchmark has 200 daemons for both commits, since 25 would make nearly every peer a repeat. Machine D, 200 rounds, in µs:

| Way, peers | Daemon's CPU, old | New | p50, old | New | p99, old | New |
|---|---|---|---|---|---|---|
| Go client, 20 | 142, 134, 147 | 157, 142, 160 | 253, 239, 258 | 259, 244, 272 | 704, 710, 535 | 1058, 793, 924 |
| The same, 1,000 rounds, another machine | 130, 145, 144 | 126, 142, 139 | 236, 249, 247 | 205, 238, 228 | 686, 796, 765 | 692, 1185, 783 |
| Go client, 1,000 | 622, 623, 611 | 311, 301, 320 | 1313, 1429, 1541 | 627, 620, 644 | 3847, 3620, 3346 | 3758, 3474, 3094 |
| JSON, 20 | 166, 161, 159 | 163, 155, 169 | 457, 421, 442 | 431, 422, 457 | 765, 1146, 977 | 759, 1108, 1045 |
| JSON, 1,000 | 678, 678, 653 | 378, 375, 358 | 1112, 1059, 1065 | 764, 795, 775 | 2019, 2233, 2172 | 2042, 1585, 1778 |
| Stream, 20 | 217, 235, 233 | 177, 163, 189 | 732, 339, 356 | 603, 712, 644 | 1218, 1146, 1250 | 864, 968, 974 |
| Stream, 1,000 | 1843, 2079, 1949 | 330, 340, 331 | 2331, 3120, 3232 | 1065, 784, 927 | 5614, 6647, 6560 | 4509, 2748, 3293 |
| gRPC, 20 | 435, 492, 519 | 371, 454, 468 | 825, 889, 979 | 691, 885, 907 | 1906, 2221, 2663 | 1667, 1945, 1867 |
| gRPC, 1,000 | 2312, 2394, 2359 | 855, 828, 903 | 3441, 3484, 3339 | 2160, 1932, 2215 | 6383, 6284, 6747 | 5044, 4520, 5695 |
| CLI, 20 | 456, 476, 493 | 484, 499, 492 | 8625, 8299, 9073 | 8952, 8795, 8969 | 15262, 12448, 11847 | 13123, 14621, 11908 |
| CLI, 1,000 | 1761, 1753, 1724 | 1108, 1131, 1116 | 13260, 13352, 12819 | 10750, 11133, 11092 | 19777, 18287, 17185 | 15916, 15609, 15720 |

The Go client's round of 20 gained nothing, and **its p99 was higher in all six pairs**, in two of them by under 20 µs. The cause was not traced. The stream's wait is overstated by up to 1 ms.

### The lab's p99

The lab's clients ask in ten groups, so with 200 nodes 20 ask at once, from a process with three threads. `peersample-lab run flood --nodes 50 --duration 100s --plain-flood` ran on four Zen 5 cores,
twice for each size of group, with a throwaway log of every round:

| Clients at once | p50, µs | p99 | p99 after the first minute |
|---|---|---|---|
| 1 | 164, 162 | 307, 307 | 303, 307 |
| 5 (as built) | 220, 233 | 718, 891 | 675, 986 |
| 17 | 435, 450 | 4335, 6377 | 2578, 6176 |

So the tail comes from clients that wait for each other, not from the cold start. The 200-node run itself was not repeated.

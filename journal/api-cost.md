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

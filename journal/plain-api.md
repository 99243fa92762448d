# A plain API, shared fairly

This reverses [api-cost.md](superseded/api-cost.md), and adds the rule that bounds clients.

## The problems

- 974 lines of hand-written HTTP, JSON and protobuf saved about 0.3% of a core, and were wrong in ways that net/http is not. A write deadline that
  outlived the hand-off killed any stream that followed a `Sample` on its connection.
- 300 connections that stalled mid-request locked everyone out for 11 minutes, because the limit turned away the *newcomer*.
- 16 gRPC connections with 128 unread calls of 1,000 peers took 400 MiB, because only connections were counted.

## What deleting cost

91 daemons of both commits ran side by side in one loopback network, with 32-byte service keys, on a shared 32-core virtual machine at a load of 20 to 40. Each was asked four times
a second for 30 s. A cell is the daemon's **whole** CPU for 250 ms in µs (`schedstat`), the median of five daemons. The driver was a throwaway;
`BenchmarkDaemon` in `cmd/peersample` measures the same ways at a faster pace.

| Way, peers | a150881, three runs | Just deleted (5f7399d) | In the end, two runs |
|---|---|---|---|
| No client | 556, 527, 525 | 592 | 602, 580 |
| Stream, 20 | 730, 679, 664 | 1,157 | **796, 860** |
| gRPC stream, 20 | 784, 710, 713 | 1,175 | 1,013, 1,012 |
| `Sample`, 20 | 661, 644, 644 | 1,345 | 1,370, 1,356 |
| `Sample` as JSON, 20 | 693, 653, 651 | 1,543 | 1,592, 1,587 |
| gRPC `Sample`, 20 | 1,172, 1,108, 1,089 | 1,770 | 1,744, 1,722 |
| Stream, 1,000 | 908, 842, 800 | 3,834 | 2,139, 2,139 |
| `Sample`, 1,000 | 833, 799, 767 | 4,220 | 2,765, 2,622 |
| gRPC `Sample`, 1,000 | 1,905, 1,824, 1,837 | 4,806 | 3,618, 3,602 |

The last column also has the rewritten core. With at most 90 distinct peers, a round of 1,000 is mostly repeats; a large network has fewer, and pays more.

The goal was that a daemon with a stream cost no more than before. **It is missed by 17 to 30%**: 40 to 43 µs a sample against 33 to 34, a difference of at most 0.08% of a core. Of that gap 55 to 75 µs a round are there
with no client, and 40 to 140 are the API's. `Sample` doubles the daemon's CPU. A start takes 2 ms more of CPU (18.5 against 16.7), half of it the reflection package's `init`.
An idle daemon wakes 5 times a second, as before.

The wrong guess was that a stream is "nearly as cheap without". The encoders mattered little at 20 peers; the runtime did. One ordinary system call, or one Go timer,
wakes the monitor thread, which polls every 20 µs through the round *and* the protocol step that follows it. Side by side:

| Stream of 20 | µs | Wake-ups a second | Commit |
|---|---|---|---|
| Libraries only | 1,120 | 47 | 84c4202 |
| Only a timerfd for the stream (another run: 1,137 before) | 1,193 | 70 | not kept alone |
| Only a raw `write` and `ioctl` | 941 | 19 | 2af8239 |
| Both | 875 | 10 | |
| Both, and a stream reuses its messages (another run: 848 before) | 804 | 10 | 4c20915 |

So 25 lines of the deleted `rawconn` came back, for writes. No library does this. The worst gap, at 1,000 peers, was about halved the same way and by letting repeats share a message.
Generated marshalling code was not tried: protobuf's marshalling is under 5% of the daemon's profile.

## How clients are bounded

Timeouts were rejected on paper: any that is short enough to free a place in 15 s is beaten by reconnecting, and kills a paused client that did no harm. So was refusing
the newcomer, and so was one budget of bytes, under which a newcomer's single large round outweighs each of 300 idle connections and evicts itself.

`internal/daemon/share` has one rule for four pools (connections, calls, streams, bytes of large replies): **the newcomer gets in, and the largest holder gives way**.
Largest means by process (`SO_PEERCRED`) or IP, then by connection, then the stalest. A stream is never ended for a connection or a call. Streams between equals that
all read are the one refusal, since they would displace each other for ever. Large replies are built one at a time in turns, so the node's loop runs between any two,
and a client's next one waits up to 20 ms for its last to be read. A busy client that reads thus never piles up replies.

That rule alone did not hold the promise. A daemon in its own process, with a stand-in node and 12 MiB of ballast, met 19 kinds of misuse, alone and all at once:

| Found | Peak or wait | Mended by |
|---|---|---|
| HTTP/2 calls and ping answers piled up before any handler ran | 239 and 124 MiB | A read yields first, and waits while a write does |
| The collector doubles what clients hold | 122 MiB with all at once | A soft limit of 64 MiB |
| Connect waits with a pooled buffer in hand, so small stalled calls pinned the buffers of large ones | 124 MiB | Connect gets whole requests, and its writes are held until it flushes |
| One accept for each turn of the scheduler left a newcomer behind 4,096 dials | over 15 s | Accepting in batches |

In the end (`go test -v -run Hurts ./internal/daemon`, all processes on two cores):

| Misuse | A newcomer's status, two rounds and stream | Peak resident |
|---|---|---|
| 300 stalled requests | 9 ms | 35 MiB |
| 16 × 128 unread gRPC calls of 1,000 | 9 ms | 54 MiB |
| The worst single kind | 4.9 s | 71 MiB |
| Every kind at once, each from its own process | 5.2 to 6.5 s | 74 MiB |

Outside Linux all processes on the socket count as one client. The kernel's socket buffers, up to about 50 MiB, are not resident memory, but count toward a cgroup's limit.

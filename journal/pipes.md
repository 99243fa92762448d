# Calls without HTTP around them

## Problem

At b3da1c1 an application that answers each query cost its daemon 189 µs a vote in HTTP alone, and itself as much again. Dealing and the API were a ninth of a flooded sampler, and nothing in its floor.
[plain-api.md](plain-api.md) had shown why: net/http and Connect run with cold caches, 250 to 500 µs a call, and no function of theirs stands out. Only doing less of them helps.

## Options

| Option | Verdict |
|---|---|
| A two-way stream of Connect | Not built. Both ends refuse it without HTTP/2, which Python's library lacks. Its client also hands each message through an `io.Pipe` to another goroutine. |
| An answer serves equal queries for a while | Not built. Votes could be stale. |
| A private format for queries, and another for rounds | Not built. Each is a second API. |
| **A pipe: upgrade a connection, and send one method's usual messages in gRPC's frame** | Built, 80e29c3. No new message but `Failure`, and 30 lines of Python. It also serves `Sample`, `Poll`, `SetReply` and both streams. |
| Peers as packed binary records, in a pipe | Built in 80e29c3, removed in b8daa9e. See below. |

With the pipe came one write for a bunch of rounds, generated code for reading votes, and raw system calls in the client.

## Measurements

All are by `bench/cmd/steady`, side by side, on a virtual machine whose other cores were overloaded. Compare only within a row.

A voter that answers each query, daemon and application together, in µs a vote. b8daa9e also lets the packets of polls gather.

| Application | b3da1c1 | b8daa9e | Ratio |
|---|---|---|---|
| Go | 881, 872, 816 | 304, 304, 293 | 0.35, 0.35, 0.36 |
| Python | 1,209, 1,211, 1,175 | 427, 435, 416 | 0.35, 0.36, 0.35 |

Over 99.96% of the votes came in every run, and the median poll was 21 to 35 ms later. Before gathering, pipes alone gave 0.56 and 0.59.

80e29c3 against its parent, with packed peers off:

| | Before | After |
|---|---|---|
| Flooded sampler, µs a sample | 41.2, 46.7, 43.7 | 38.6, 43.5, 41.2 (0.93 to 0.94) |
| Voter with `SetReply` after each poll, one run | 191 | 179 |
| Voter that answers in Go, one run | 456 | 270 |

The limit for the sampler is a daemon with no client, 0.85 to 0.88. What is left is mostly dealing, one timer and one write. An answering voter still costs 90 µs more than one with a standing reply:
each batch of two or three queries wakes the application, and then the daemon again.

Each call against b3da1c1, as the median wait in µs: the middle of four runs of 61 calls, 15 ms apart, among 12,000 prefixes. The program was a throwaway.

| Call | b3da1c1 | b8daa9e |
|---|---|---|
| Go: `Sample` of 20; of 1,000 | 930; 1,940 | 370; 1,230 |
| Go: `Poll` of 20; of 1,000 (timeout 1 ms) | 2,610; 9,810 | 2,420; 8,100 |
| Go: `SetReply`; `Census` | 840; 8,280 | 250; 5,650 |
| Go: `SetServing`; `Status` (over HTTP) | 840; 1,050 | 950; **1,440** |
| JSON: `Sample` of 20; of 1,000 | 900; 1,360 | 910; 1,520 |
| JSON: `Poll` of 20; of 1,000 | 3,010; 19,600 | 3,020; 20,500 |
| JSON: `SetReply`; `Status`; `Census` | 840; 1,150; 3,200 | 990; **1,470**; 3,030 |
| gRPC: `Sample` of 20; of 1,000 | 1,190; 1,800 | 1,210; 1,880 |
| `peersample sample`, 20; 1,000 | 27,400; 27,000 | 28,000; 27,600 |
| The Go client's own CPU: a streamed sample; a vote | 19.8; 32.0 | 11.8; 12.5 |

Runs of one build differ by a fifth. `Status` is slower since its message is now filled through JSON, which spares a new field any code in between.

## Packed peers lost

The guess was that writing and parsing hex and addresses mattered, since a study had gained a tenth with binary records. That gain was the pipe's, and the single write's.
In three direct pairs a sampler took 39.3, 35.9 and 36.9 µs with records, and 40.0, 36.2 and 37.0 without. Against the parent commit, in other runs, records gave 0.89 to 0.92 where text gives 0.93 to 0.94.
They saved the client a tenth. So they are worth 1 to 3%, for 130 lines and a second format that could never be withdrawn.

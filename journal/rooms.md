# Bounding trusted clients

This replaces the ledger of [plain-api.md](plain-api.md).

## Problem

The ledger closed a connection of the largest holder for each newcomer. With more than 256 callers of `Poll`, each newcomer thus ended a poll that was under way, whose caller came back as a newcomer.
240 callers got 621 results a second, 300 got 7, and 384 none. An unread stream of polls went on polling.

## Options

| Option | Verdict |
|---|---|
| `netutil.LimitListener` and timeouts alone | Not built. A leak of idle connections locks others out for the idle timeout, and a write timeout that is short enough ends the stream of a client that is only paused. |
| Queue the excess polls | Not built. Under a lasting overload every poll would start just before its caller gave up. |
| **Rooms: a limit, a share for one process, and when full, hang up on the longest stall** | Built, 80e29c3. Work in progress is never ended for a newcomer. |

A poll that finds no place is refused after 250 ms, and its connection is closed. The delay bounds what callers that ask again at once can cost.

## Results

One daemon on one core, among 12,000 prefixes. Callers in another process ask in a loop, with a deadline of 2 s. A cell is a second's worth, from one run of a throwaway program.

| Callers | 256 | 384 | 2,560 | 4,480 |
|---|---|---|---|---|
| Votes, JSON over HTTP | 12,276 | 11,404 | 10,687 | 10,852 |
| The same, another run | 13,477 | 13,884 | 13,043 | 11,827 |
| Votes, the Go client | 12,502 | 13,522 | 12,358 | 12,839 |
| Rounds of `Sample`, JSON | 10,650 | 10,499 | 8,924 | 7,703 |

So at ten times the limit 87 to 99% of the votes get through, and 84% of the rounds. At 4,480 callers of `Sample` it is 72%, but the daemon was idle for a quarter of the time: the callers were short of CPU.
The rest get `too_many_polls`, or `EAGAIN` from the socket's full queue. `peersample status` took under a second at 2,560 callers.

With every misuse of `TestNoCrowdOfProcessesHurtsAnother` at once, a newcomer is served in 1.8 to 2.6 s, and the daemon takes 74 to 81 MiB. The ledger had 5.2 to 6.5 s, and 74 MiB.

## What the first version got wrong

| Seen | Cause | Mended by |
|---|---|---|
| Up to 179 MiB | HTTP/2 piles up calls before any handler runs | Keeping the ledger's rule that a read yields, and waits while a write does |
| A newcomer waited over 15 s | Calls that queued for a large reply held every connection, and none had stalled | One call of a process waits at a time, and the others count as stalled |
| 448 busy connections kept newcomers out | They never stall | In a crowd a connection ends after 2 s. Ending it after each call left 42% of the rounds |
| Beside 2,560 callers, another process's calls failed | The crowd's newcomers closed its idle connections, and it then found the socket's queue full | A process that holds over half of a room hangs up only on itself |

During such a crowd a new connection still has to wait its turn: a blocking `connect` does, and the Go client tries again on `EAGAIN`. Accepting and closing the excess would keep the queue empty,
but at 10,000 connections a second it would take, by estimate, a quarter of the core from the polls. It was not built.
So a client that dials without blocking, and does not try again, can still fail: in the audit's trial `busy` one call did, where 16 had.

Leaving the deliberate misuses out of the crowd test was tried, and did not help: the faults above were a buggy client's too. The test kept them.

The saving in code is small. The ledger and its helpers had 784 lines, and the rooms, calls and raw sockets have about 640.

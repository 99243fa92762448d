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

Leaving the deliberate misuses out of the crowd test was tried, and did not help: the faults above were a buggy client's too. The test kept them.

The saving in code is small. The ledger and its helpers had 784 lines, and the rooms, calls and raw sockets have about 640.

## Streams that wait behind their own

`TestNoClientHurtsAnother` once refused a newcomer its stream, beside 2,048 unread streams of the same process. With 40 copies on four cores that happened in 5 runs of 1,000. Of the 64 streams that had places, 62 were queued for the memory of a large reply. That counted as a stall of their connections, but not of the streams, and the other two had only just begun to write.

We first guessed that parked connections took the places which a hang-up had freed, but pauses of 2 to 400 ms before the newcomer's call did not show that. Now a queued stream counts as stalled, and 1,600 runs passed. Other calls don't, since they leave by themselves, and a pool of gRPC channels under overload would be hung up on.

## A crowd at the door

The audit's trial `busy` failed in two ways at 2,560 callers. The crowd filled the kernel's queue, so another process's dials gave `EAGAIN`. And on starved hosts 83, 79, 60 and 50% of the peak's votes got through, where 80% must.

Now a process that holds over half of the connections leaves 28 free, and its further ones wait in a line in the daemon. The line lets in its oldest and its newest in turn, and drops those that have hung up.
A poll uses the 250 ms before its refusal to wait for a place. One that waited over a second at the door gets none, if its process already has half of its share.

The figures are from a shortened `busy`: crowds of 11 s, while another process dials 20 times a second. Each run had three cores of a busy machine, and old and new ran side by side.

| At 2,560 callers, six crowds each | Before | Now |
|---|---|---|
| The other process's failed dials | 949 of 1,262 | 16 of 1,286: from 0 to 7 in a crowd |
| Its slowest call | 0.9 to 1.1 s | 0.2 to 0.3 s |
| Votes, of the peak | 76, 77, 74, 81, 72, 66% | 79, 85, 78, 79, 97, 99% |
| The crowd's own CPU | 6.1 to 7.0 s | 3.2 to 3.8 s |

**Neither fault is gone.** Three crowds of six are just under 80%. The whole trial was run only on the fourth design below: no call broke, where one did before, but it got 65% of the votes, and the old code 66%.
The crowd, the relay and 40 daemons shared three cores there. The crowd dials in waves of 2,100 in 250 ms, which probably overflow the kernel's queue of 448 when the daemon is kept waiting.
With a queue of 4,096, none of 426 dials failed. `TestFewConnectionsWaitBeforeANewcomer` forbids that, since a client that dials without end would put them all before a newcomer.
Most of the crowd's excess now meets its own deadline in the line, where it used to get `EAGAIN` at once.

The first seven designs gave every process a line. "The test" is `TestNoCrowdOfProcessesHurtsAnother`.

| Design | Result |
|---|---|
| Newest first, with expiry | It buries a newcomer of the same process: two cases of `TestNoClientHurtsAnother` fail. |
| Oldest first, a kernel queue of 4,096 | The test's newcomer takes 5 to 8 s for 2 to 3, and once over 15. Many of the crowd get no answer in their 2 s. Dropping those that have hung up helps. |
| Both ends in turn, and polls wait for a place | 1 to 5 failed dials in a crowd, for 123 to 158. But the votes were hardly better (73 and 72%, for 69 and 59%), with the relay as busy as at the peak: late polls began and were given up. |
| Late polls give way too | 90 and 70%, for 73 and 64%; 88 and 48% in another run. On 18 cores the test fails 7 times of 7, as the newcomer is hung up on. |
| A yield after every 1, 8, 64 or 192 accepts | At 1 and 8 the test hangs, probably since one endless dialler takes each place that comes free in the kernel's queue, and the other never gets under way. At 64 it hangs on two cores, and at 192 it fails 3 times of 6 on twelve. |
| A pace for accepts, a whole queue at a time | The test fails 10 times of 11. So the cost of accepting was the wrong guess. More likely, twenty lines let in so much heavy work at once that the newcomer counts as stalled. |
| That, and a yield after every 4 or 16 that are let in | The newcomer takes 4 to over 15 s, and the daemon up to 96 MiB. |
| **The pace, and a line only for a process with over half of the room** | Built. Many processes wait in the kernel as before. The test passes 11 times of 11, in 1.3 to 2.8 s and 75 to 83 MiB. What the pace adds here was not measured. |

## No deadline for a request

The fault check saw a call reset as its daemon woke from a pause of 10 s. The limit on reading a request's headers had run on through the pause. The rooms already hang up on a client that stalls, and only when its place is needed, so the limit went (fb512de).

# Waiting in the daemon

## Problem

The Go client's `WaitReady` asked for the whole status ten times a second, and each status passes through JSON twice. A profile of a join put that at two fifths of the daemon's CPU. Other languages had to write the same loop.

## Options

| Option | Verdict |
|---|---|
| A field `wait` on `Status` | Not built. A daemon of 0.8 would ignore it, so the client would need no second way. But each wait would end in a whole status, and no user would look for it there. |
| gRPC's health watch | Not built. It looks once a second, gives no reason, and plain HTTP can't use it. |
| **A call `WaitReady`, with a timeout** | d7691031. At the timeout it fails as `Sample` would. |

The Go client asks once without waiting, and then for 2 s at a time. So its error can name a recent refusal, even if its context is cancelled. A daemon of 0.8 lacks the call, and is asked for its status as before. Waiting calls share the room of the health watches, and one that finds no place is refused after 250 ms, so no loop around it can spin.

## Measurements

`starts -short -sizes 12000`, once, on a busy machine. The releases differ in much else, so compare each with its own library. These are the node's milliseconds of CPU, and then its waiter's.

| | 0.8.2: library | Go client | `status --wait` | Now: library | Go client | `status --wait` |
|---|---|---|---|---|---|---|
| Join | 112 | 230 + 100 | 228 + 133 | 139 | 149 + 10 | 161 + 18 |
| Restart | 89 | 156 + 60 | 160 + 78 | 84 | 95 + 11 | 101 + 19 |

So a daemon and its waiting cost 10 to 22 ms more than the library, where they cost 67 to 118.

The library never polled. We feared that it woke late, since it hears only at the end of a step. In eight joins in virtual time it woke before a caller that tried `Sample` every 3 ms: a node begins to serve only in a step.

## The rest of a start

`peersample --version` takes 13.6 ms and 1,250 page faults. The packages' `init` is 5 ms of that, and half of it is gRPC's reflection, which builds a registry. No other takes a millisecond. That can't be put off without writing the service ourselves, for 2% of a join, so it stays. Nothing in the command or the server delays a first round: the API listens before the first packet is answered.

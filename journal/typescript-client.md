# A TypeScript client

## The problem

A trial of 0.8.2 from Node.js needed 63 lines of glue for a rule of 21, and met four traps:

| Trap | Now |
|---|---|
| After a stall of 5 s, 19 of 20 old polls passed the documented check, which is enough for a streak | Each message [states its time](stated-times.md), and is checked as it is handed over |
| `break` left a Connect stream open, and after 64 the daemon refused more | The generator's `finally` closes the socket |
| With `grpc-js`, a refusal and a dead daemon had one code | `Refusal` and `Unreachable` are two classes |
| A revision was an error's last word | It is [a field](last-change-chooses.md), and the caller never sees it |

The example's voter has 15 lines of glue, with its imports and its loop for a daemon's restarts.

## The way in

Only the last was built. The first two are the trial's.

| Option | Verdict |
|---|---|
| `connect-node` | Three packages at run time. Its streams can't be paced, so a busy reader's rounds pile up, and each counts as rest for its peers |
| `grpc-js` | The same, and it gives its own failures the daemon's code |
| Binary pipes with `@bufbuild/protobuf` | One package, for smaller messages on a local socket. Its types would show `Timestamp` and `{case, value}`, so we would convert them all the same |
| **JSON pipes on `node:http`** | No package at run time. `JSON.parse` is native |

The JSON's types are generated from the proto at each build and not committed, so a renamed field fails the build. They stay inside: callers get their own few types, with dates by their own clock. `protoc-gen-es` is held at 2.13, the last for Node.js 20.

## One rule for what is stale

The Go client reads ahead of its caller, so it has a backlog, a window, and a measured round trip. This one asks for an event only when the loop wants it. Then a busy reader has nothing waiting, and one check covers the rest: a message is dropped if it is over a second late, has a peer with under 250 ms left, or if the date has been set since its request. The reader gets the refusal `expired`, the daemon is told of the missed round, and a stream is replaced.

- The Go client replaces a stale round and skips a stale poll. One refusal serves both, and a reader that is always too late does not look idle.
- Node.js has no `CLOCK_BOOTTIME`, so a sleep of the machine shows only as a step of the date. The manual ignores steps under half a second. We ignore only 100 ms, which is within a peer's margin.
- An old report of neighbours only replaces its stream, since the next one starts with the present set. To refuse there would alarm every reader that takes a second to dial.
- Node.js runs timers before it reads sockets. After a stall, a plain timeout would blame a daemon whose reply is waiting. So silence is counted in ticks of half a second, and a stall is one tick.

The price: a daemon whose round trip is longer than the interval gives fewer events, and a `sample` that takes over a second is refused, where the Go client's may take as long as its peers last.

## What the client still works out

The daemon knows these, and the API does not state them:

| Fact | What the client does |
|---|---|
| That a failure is `expired`, `overloaded` or `too_many_polls` | Reads the message's first word. The enum has only the node's three reasons |
| That `unavailable` means a daemon that is stopping | Takes it so if there is no refusal and no such word |
| How long a message is good | Has copies of 30 s, the second of grace, and the defaults of 700 and 250 ms. A `good_for_ms` beside `elapsed_ms` would end them |
| The limits of 256 polls and 1,024 bytes | Has copies, since one long answer would fail its whole batch, and polls beyond the limit would use up connections |
| That a stream of neighbours is alive | Can't tell. A paused daemon shows only when a neighbour expires |

## Cost

Each client took rounds of 20 from one of 24 daemons on loopback, over its Unix socket. They ran by turns, three times each, on three cores of a busy Xeon which they shared with the daemons. Calls are 5,000 in a row after 2,000 to warm up. Streamed rounds are 500 at intervals of 10 ms, after 200. CPU is that of the client's whole process.

| µs | Go client | TypeScript, on Node.js 20.20 |
|---|---|---|
| A call, median | 67 to 76 | 101 to 107 |
| A call, 99th percentile | 450 to 563 | 565 to 665 |
| CPU for a call | 45 to 46 | 82 to 85 |
| CPU for a streamed round | 123 to 135 | 337 to 375 |

A streamed round costs more than a call in both, probably since the process sleeps between them. Nothing was tuned, since even ten times that cost would be 1.5% of a core at four rounds a second.

## Tests

`typescript/check.sh` installs the tarball in an empty project, and compiles the tests against it. The quick ones play a daemon, with clocks that only the test moves. They fail without any one of these: the look at the date, the limit on age, the peers' margin, the allowance for a fast clock, the report of a missed round, and the hang-up of either kind of stream.

`test/contract` then gives the package the same checks of rounds, votes and errors as the Go client, and real nodes for its streams. One peer votes with the true time, and no vote may be over 1.7 s old after a busy loop of 2 s, a stall of 5 s, or a freeze that only the date shows. The contract's check for leftovers measures a Go process, so in its place the client leaves 210 streams by `break`, where a process may hold 64.

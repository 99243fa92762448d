# The library's shape

## What the root package holds

It held the loop, the disk, the resolver and the advice beside the public types. They moved to `internal/node` and `internal/names`. The public
types stay declared in the root, at the price of copying `Config` and `Status` field by field: aliases would have hidden their fields from `go doc`.
The census's types are aliases all the same, since the command renders them too.

## Look-ahead

| Option for a stream | Why not |
|---|---|
| A goroutine that deals into a channel, and drops what is not read | It deals rounds that nobody reads, and a buffered round outlives a refusal. |
| An iterator that deals the current interval's round when the reader returns | The daemon's old way. A stall of 300 ms loses a round, though that round is not due for seconds. |
| **An iterator that skips a round only once the next is due** | Chosen, by argument; the others were not built. |

Holding rounds until they are due needs a goroutine, because a refusal must drop them even while the application is busy with a poll. That is
`WhenDue`, which works on any `Streamer`, so a node and a daemon's client share it. The shared method was first called `Rounds`. The client has a released
`Rounds` with other arguments, so it became `Stream`.

## The pacer stays

A review proposed deleting `pacer.go`, which starts a step right behind a round, as worth 5% in one noisy run. Measured again at 8eec524, with 150 one-thread
processes on loopback, five runs each, both builds at the same time on a busy 32-core machine (`GOMAXPROCS=1 go test -run x -bench Processes`; for the
second, `pacer.follows` forced to false):

| | CPU, µs a sample | Thread sleeps a second |
|---|---|---|
| With | 29.9, 29.9, 31.3, 31.4, 31.3 | 5.0 |
| Without | 33.2, 33.4, 35.8, 34.4, 34.9 | 9.0 |

That is 10%, in every pair, of the figure that sets how many nodes a host carries. It stays.

## Seeds' names

A name that gave a dead address, and a live one 5 s later, cost 602 s: a good answer was kept for 10 minutes. And only four addresses of a name were ever tried.
Now a name is looked up after 1, 2, 4, 8 and then every 15 s while the node refuses. Sixteen of its addresses are tried at a time, and the silent ones give way
to others every 5 s. An address that answers is kept while the node refuses, even if the next answer omits it, because many name servers give a different few each time.

Names used to be looked up in one pass, so that a hostile seed gained nothing from a fast name server. The floor makes that moot, and each name now has its own goroutine.

## Address families

An IPv6 address without a route was taken for connectivity. The usual test is to connect a UDP socket to some well-known address, which builds a stranger's address
into the product, and fails where routes are specific. Linux's routing tables are read instead. They err toward "routed": a family that is wrongly
thought to work is then judged by its replies, while one wrongly ruled out is never tried.

## Advice

One sentence hid too much: a node behind a NAT would never have shown a stale floor. The advice now has one sentence on the node's own fault and one for each warning.
Counters feed it only by their rise in the last 90 to 180 s, so that it ends with its cause.

## The memory's second format

Only the memory file has a new format number. With one number for all files, going back a release would have found a key that it refuses to read.

## What importers pay

A program that only calls `Start` and `Sample`, after `go mod tidy`:

| | Its `go` line | Modules that it requires besides ours | Binary |
|---|---|---|---|
| a150881 | raised to 1.26.8 | 5 | 5.6 MB |
| With port mapping | stays 1.26.0 | 10 | 11.3 MB |

Connect, protobuf, Prometheus, cobra and gonum are neither linked nor in its `go.mod`, in either. They do take part in choosing versions, if the program uses
them itself. Modules of their own for the commands would end that, but need a `replace` line, which `go install` refuses, or a tagged release for every change.
All the growth is port mapping: UPnP brings `net/http`, TLS and XML. A program that already uses `net/http` grows from 10.3 to 11.3 MB.

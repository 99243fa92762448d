# What the API costs a vote, and why most of it stays

**The API's limit is 0.7 µs a vote, and it is missed by far.** Small changes took 2 to 4% off a voter. We found no redesign that would pay for its lines.

## Where it goes

By `perf`, in percent of a voter at 7b3a4410 that sets its reply after each poll. Dealing and starting a poll are left out.

| | |
|---|---|
| Two writes, four reads and one look for a hang-up | 2.4 |
| The schedule: its looks at clocks and at open polls, and its result's memory | 2.4 |
| Making the message, and marshalling it | 1.2 |
| `SetReply`, without its system calls | 0.9 |
| Places in the rooms | 0.5 |
| Goroutines' hand-offs, contexts and the rest | 1.9 |
| Its part of the collector and the scheduler, as a guess | 3 |

No line is large, and all of it is cold. The limit counts one write for each poll. A voter also renews its reply, which is a wake-up, a read and a write more.

## Each change

| Change | A voter's CPU | At 20 rounds a second |
|---|---|---|
| A schedule reuses its votes' memory, and looks only at its oldest poll; a pipe keeps its encoder (c42f7aa3 beside fd857d41, three runs of `steady`) | 0.96, 0.96, 0.98 | 0.99, 0.96, 0.96 |
| No wake-up when the client reads (a throwaway, one run) | 0.98, with 42 switches a second for 48 | 1.02, with 107 for 139 |

The first row's parts were not timed apart, since each is under the noise of a run. [A sampler's stream](stock.md) gained 6%.

**The thread switches were a wrong guess.** Go watches every socket for room to write, so each read by the client wakes the daemon. We had a build change that in the runtime's own poller. The switches went and the CPU stayed, since such a wake-up comes while all is warm. Doing it properly would take a second file descriptor for each pipe, and about 70 lines.

In the Go client a call no longer makes a context to end with the client, since each socket does. And the replies to changes are read without reflection. Those were 5% and 4% of a client's profile; they were not timed.

| Not built | Why |
|---|---|
| Skip a `SetReply` that changes nothing | The largest gain, about 4%. But the call would confirm a reply that another caller has replaced. |
| One goroutine for a pipe | The hand-offs are 0.2%, and a waiting call would not learn that its client has left. |
| Write and read the messages by hand | Under 1% of the daemon and an eighth of the client, for a second codec. [It was deleted once](plain-api.md). |

## Each way in

One run of three daemons each, before the first row above.

| A voter through | CPU, beside the Go client's |
|---|---|
| JSON over HTTP | 1.08 |
| gRPC | 1.14 |
| The Go client, answering each query with 200 bytes; with that application | 1.32; 1.63 |

HTTP's excess is net/http around each `SetReply`, which [a pipe](pipes.md) avoids. An answering application costs a round trip between two processes for each step that has queries, and then another step to send the answers. Sending those at once is the best idea left.

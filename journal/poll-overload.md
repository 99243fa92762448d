# Polls under overload

The signal of a full link, and the rule for a slow application, have since been replaced: see [late-answers](bugs/closed/late-answers.md) and [application-pause-costs-votes](bugs/closed/application-pause-costs-votes.md). So have [the quotas and the order of waiting queries](quotas-by-pace.md).

Three queues collapsed, each for the same reason: work was done for callers that had given up, and their repeats kept the queue full. Queries are now shed at one door, before any work, and whatever is short of room takes no repeats.

## A slow application

A handler that could answer 62% of its queries answered 7%, since they waited for up to 3 s.

| Option | Why not |
|---|---|
| Newest first | The bottom of a short queue is never served, so a handler that keeps up with honest callers under a flood loses about a tenth of them, by our arithmetic |
| A fixed short wait | A pause of the application then costs callers with long timeouts their votes |
| A queue as long as the measured time for each answer allows | Wrong for several takers at once |
| **Oldest first, and a wait of 150 ms once 150 ms of work has not emptied the queue** (shipped) | |

Two more things were needed. A batch of eight makes a handler of 125 ms a second late, so a batch now holds 50 ms of work. And while the application is behind, a queue counts as short by what it has lately taken, or one flooding address would fill it.

`go test -v -run SlowApplication ./test/overload` has eight cases, at 1.5 and 10 times the handler's capacity, with 9 or 300 callers and 1 or 8 takers. Seven get 94 to 99% of that capacity through in time, and the worst 81%.

## A full uplink

`go test -v -run NarrowLinks ./test/system` runs real daemons in namespaces, with 333 queries a second and replies of 200 bytes. Add `-args -daemon PROGRAM` for another build.

| | b3da1c1 | Now |
|---|---|---|
| 2 Mbit/s, a queue of 1 s, an upload of 3 s: replies in time from 30 s later | 0%, and cut off | 100% |
| 0.6 Mbit/s, which has room for 60% | 0%, and cut off | 52%, and no refusal |
| A policer of 1,000 a second in bursts of 20: own votes | 29%, and 86 refusals | 100%, and no refusal |

The node can't see the modem's queue, so it needs a signal, and attackers must not be able to give it. They would gain from every honest vote that is held back.

| Signal | Verdict |
|---|---|
| Callers' repeats | Quick, but anyone can repeat. A budget for repeats has the same fault |
| The node's own polls | Sharp, but a node that is cut off makes none |
| Probes of drawn peers | Sharp, but more packets and state, and silent among peers that do not vote |
| Late draws | Slow and coarse, since peers rest for 750 ms. But most draws are honest |

So late draws are the proof. For five minutes after one, repeats may trim the rate too, but only while no draw is quick.

`go test -v -run ALink ./test/uplink` tries more links in virtual time. It took five controllers.

1. Heeding repeats for only 20 s: a link at 80% tipped over again by itself, and a thin one carried 19 to 38% of what it could.
2. Growing by a quarter each half second: on a thin link the overshoot cut the sampler off before any signal came. Growth is now slow near the rate that last filled the link.
3. Counting draws that began before a cut: one congestion brought three or four cuts, and recovery took 26 to 30 s.
4. Counting only answered draws: a link at fifteen times its capacity leaves none, so the node stayed cut off.
5. Excusing all open draws whenever a few were late, so that a stall would be no proof: 40% loss went unnoticed. A stall is now seen on the node's own clock.

| Link | Result |
|---|---|
| 2 Mbit/s, an upload of 3 s | Recovers in 6 to 9 s |
| 1.2 Mbit/s, which the load fills to 80%; uploads of 3, 12 and 60 s | Recovers in 6 to 26 s, over 48 runs |
| 0.65 Mbit/s, with a queue of 1 s or 100 ms | 78 to 90% of what it can carry; no refusal |
| 0.2 Mbit/s | 24 to 55%; no refusal |
| 0.3 Mbit/s, with a queue that holds less than one burst of the sampler's | **5 to 7%**; no refusal |
| Round trips of over a second, and no lack of room | 96% of queries are answered in the first eight minutes |

On the two thinnest the sampler is safe, but most of the room that it leaves is wasted: its own bursts look like congestion.

## A policer

We first spaced every voter's packets, at 16 a burst and 800 a second. That took a wake-up for each poll, and held one poll in fourteen behind a burst of the sampler's. Now only a node that has just lost many packets does it, whether or not it votes.

That brought a fault of its own. Each time that the spacing lapsed, the lost bursts passed for a full link, and the node held back replies: up to 41% of its votes in 5 s. Draws now count only if they were sent spaced.

## Independent rounds

`go test -v -run EveryWay ./test/independence` has one node among 1,000. Twenty independent rounds meet 332.4 peers. A new schedule for each poll, `Poll` beside `Sample` and `Poll` beside another client's now meet 330 to 332, where they met 245 to 277.

A view of 420 seats has no slack for two callers who take turns at one dealing, and the node can't tell callers apart by itself. So each way of asking has its own, and a new schedule takes over that of the one that it replaces. At first that one had to have ended. But a client that closes one stream and opens the next often gets there first, and then took turns at two dealings. So a new schedule now borrows the latest one's for its first round, and keeps it if that one has ended by the second. Dealing by the clock would need no identity, but gives a caller who asks twice the same round. Copying a running schedule's dealing would give two schedules the same peers.

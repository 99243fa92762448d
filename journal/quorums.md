# Polls that end at the deciding vote

## Problem

AvalancheGo's Snowman wants 15 votes of 20 in 20 polls in a row, with four open. On a known list of validators that takes about a second. On `Poll` it took 1.9 s, and 3.5 s with a tenth silent, since each poll waited for its slowest peer or its timeout. A schedule for each poll, with `EachVote` and an interval of an hour, took 1.2 times the list's. But neither named the round's peers first, which `poll.Set.Add` needs, and a schedule that ended early counted as a miss.

## The design (5b51b779)

- **The quorum is in the core of polls,** so `Poll`, `Votes` and schedules all have it. It counts places and not peers, so it agrees with a tally of the whole result when a round repeats peers.
- **`Poll` is `Votes` without the events.** One function runs both, and one check of freshness guards all that it hands over. In the daemon they share their limits. `Votes` is on a new interface, since users may implement `Voter`.
- **`Agreed` counts the result's votes again.** A flag from the daemon would read "not met" at one of the sixth release, which ignores the quorum.
- **A poll that its caller stops is used once it has shown a vote.** A rule of the caller's own is unknown to us, and over gRPC stopping is only a hang-up. A deadline, an expiry, or a stop before any vote is still a miss. At 50 polls a second, ending early in any way takes the usual 30 draws a second. The price is that a caller who drops polls undecided must say so.
- **Plain JSON gets a line for each message.** Connect's streams need a binary frame around the request, which nobody types into curl.

## What each change gains

These are `bench/snowman` with 40 nodes that all poll, in virtual time: `-nodes 40 -steady 10s -seed 5521`, with `UrgentGatherTime` changed. A cell is the median finality over the known list's, from 100 to 350 blocks. Runs that should be alike differ by about 0.02, and by 0.06 with a tenth silent.

| | Reads every | All answer | A tenth silent |
|---|---|---|---|
| `Poll` | 31 ms | 2.08 | 3.61 |
| `Poll` with a quorum | 31 ms | 1.23 | 1.24 |
| `Votes`, stopped by the engine | 31 ms | 1.23 | 1.17 |
| | 8 ms | 1.04 | 1.07 |
| | **4 ms** | **1.01** | **1.06** |
| | 2 ms | 1.01 | 1.03 |
| `Poll` with a quorum | **4 ms** | **1.03** | **1.00** |

Ending early is not enough for 1.2. What remains is [gathering](gathering.md): half of 31 ms at each end, in each of five round trips. So a node reads more often while such a call of its own is open. That speeds up its answers too, because a network's nodes vote on a block at the same time.

The cost is from real daemons side by side: `steady -use vote -flood 0 -rounds 20 -prefixes 2000 -nodes 8000`, seeds 77 and 78, on a busy machine. Their schedules were patched to read and check as `Votes` does. They waited for all 20 votes and sent only results, so this leaves out what ending early saves, and what single votes cost in the API.

| | µs a vote | Times the first row | A query's wait |
|---|---|---|---|
| Every 31 ms, signatures in one batch | 113, 103 | | 13 ms |
| Every 4 ms | 162, 133 | 1.44, 1.29 | 2.7 ms |
| **And each vote checked as it comes** | 191, 158 | 1.70, 1.54 | 2.8 ms |
| That, every 8 ms | 143 | 1.39 | |
| That, every 2 ms | 178 | 1.73 | |

4 ms won: 8 ms left no margin under the goal of 1.05, and what 2 ms gains is within the noise. The larger runs were made only with 4 ms. A schedule keeps 31 ms even with a quorum, since its timer sets its pace. `Poll` with a quorum holds replies until those in hand could decide it, which keeps batches of about six and delays nothing.

Two other rules were not built. *Reading more often the more queries come* would let strangers raise a node's cost, would charge it to a lone node at four rounds a second, and would do nothing for a node in a crowded prefix. *Waking for each packet* needs the second socket that gathering removed, and a `Transport` can't do it. It is the only cure for the miss that is left: where few nodes poll, the others still gather for 31 ms, and finality is 1.07 to 1.08 times the list's.

## The interfaces

`BenchmarkVotes` in `server` times a poll of 20 at a fake node, with both ends on one core.

| | To the result | Stopped at the 15th vote |
|---|---|---|
| The Go client | 0.43 ms | 0.55 ms |
| gRPC | 0.79 ms | 0.78 ms |
| JSON | 1.7 ms | 1.5 ms |

The Go client keeps a pipe that has given its result, and hangs up to stop. A frame for stopping would save a tenth of a millisecond, and was not built. In real time, with 8 engines among 24 nodes, a block took 0.933 s through the library and 0.931 s through the client.

## A wait that nobody had expected

The benchmark's first run gave 1.26, with reads every 4 ms. For a short while a node with many draws [spaced its packets](poll-overload.md) as if it had lost some, to 800 a second, and a voter at this pace sends about that many. That cause has gone, but spacing still follows a real burst of losses or one high reading of the link, for a minute. Forced on at every node, it gives 1.33 and 1.26. It was left so, since it is what keeps a node behind a policer serving.

## The benchmark's limits

- Blocks have no rivals, and there are no attackers. Each node has a prefix of its own, so polls and the list draw from the same delays.
- The list is a model that spends no CPU. A lost packet costs it a round trip and 200 ms, as in TCP. It keeps dead peers, which is why its slowest blocks are slower than ours after a tenth die.
- Virtual time charges nothing for CPU, and three cores carry only 24 full engines in real time.
- A seed gives the delays and the faults. The nodes' secrets are fresh, so no run repeats exactly.

## What is left

- A vote that is not awaited is not missing, so with a quorum the alert on missing votes sees only the polls that time out. The histogram of durations shows those too. Late replies count as dropped packets.
- A poll that ends within 331 ms asks nobody twice, so a peer with a full uplink hears fewer repeats.

# Earlier figures

## Problem

At b8c71f67 [the results](../docs/results.md) had 6,000 words. Their figures came from three releases and from a dozen commits between them, and the first paragraph was a key to which was which. A reader could not tell what the code in hand does.

## The choice

Each figure was run again, or left that page. Running all of them again at their old sizes would have taken 1,000 hosts and many core-days, so some runs became smaller, and the page gives their sizes. Keeping old figures with a mark is what had made the page unreadable. A missed goal or a limit that still holds stayed there as a sentence, even where its figure went.

## What the smaller runs showed

They were made at commits from b8c71f67 to e3c2df76. Only the first three rows ran after [the change for full routers](full-routers.md).

| Run | Before | Again |
|---|---|---|
| The slowest start behind closed routers | 44.2 s | 42.3 s at 32445dd1 (seed 640101), and 42.5 at e3c2df76 |
| Rounds served in a gradual loss; the worst node | 99.4%; 14.3% | 99.5%; 14.2% at 0c86666f (640103), and then 99.8%; 14.3% |
| Rounds served in a slow rolling restart | 99.5% | 99.5% at 0c86666f (640104), and then 99.8% |
| Starved in five runs of a great crowd | 0 | [**3**](great-crowds.md#five-more-seeds-miss-the-requirement) |
| `floor-half-cut` | Held | [**A wrong reason**](bugs/closed/warned-says-catching-up.md) at one node, since mended |
| `launch-and-heal.toml` (640102): the median join; 99% of a heal | 12.6; 11.3 s | 12.8; 11.5 s |
| Snowman's median | 1.0 s | 1.15 s, at the same 1.02 times the known list's |
| Gossip's slowest 1% under attack, over that without | About the same, but 1.28 times on one seed | 1.15 and 1.16 times |

## Whose these figures are

What follows is the page as it stood, with its methods. [The last part](#the-page-in-091) has it as it stood two releases later.

| Of | Figures |
|---|---|
| Commits between dc743fb and b8c71f67. `git blame b8c71f67 docs/results.md` dates each | The 5,000 nodes of Fairness, the 16 real hosts, Longer streaks, Outages, the crowd of 2,500, the first two tables of Cost, What each pace costs, Snowman, One large machine, A full core, Lasting neighbours, Gossip, AS maps and the example chain |
| 0.6.0 (dc743fb) | The `tessellate` row of 50,000 |
| 0.5.0 (b4fec10) | All else that names no commit, by the page's own account |
| An earlier release | Those with a dagger (†) |

Each is from one run on an AMD EPYC virtual machine, unless it says otherwise. **Bold** marks a missed goal or a broken promise. A simulation is `peersample-lab sim SCENARIO --nodes N --seed S --measures`.

## Fairness

These runs have 50,000 simulated nodes in about 12,000 prefixes, of which 3% are replaced each minute. Attackers have 200,000 identities in 10% of the prefixes, tell every lie, and deliver 110 times the honest gossip.
The promise is 15% at the worst node, and an ideal sampler gets 11.8 to 12.0%.

| Scenario | Seed | Mean hostile | Worst node, 5 minutes | Oldest sample | Starved | Verdict |
|---|---|---|---|---|---|---|
| `tessellate` | 30107 | 10.2% | 11.8% | 26.5 s | 0 | Every promise held |
| `liars` | 270302 | 10.2% | 11.9% | 26.5 s | 0 | Every promise held |

With 5,000 nodes and seed 108311, `tessellate` keeps every promise too: a mean of 10.1%, 11.7% at the worst node, and a slowest start of 52 s.
So it does with every client at 20 rounds a second, among 12,000 nodes in 12,000 prefixes (`lab/sim/testdata/twenty-rounds-12000.toml`, seed 319890, at 5827329e). The worst node drew 11.6%, and lucky streaks came 1.00 ± 0.03 times as often as in independent draws.

## Real hosts

`peersample-lab host tessellate --seed 270107 --gather 250ms --relay` ran 50,000 daemons on [1,000 one-core virtual machines](../lab/README.md#on-your-own-hosts), joined by tunnels, for 10 minutes.

| | |
|---|---|
| Fair | Held: 10.2% hostile, and 12.0% at the worst node |
| Verified | Held: the oldest sample was 28.4 s old when its round fell due, which for a stream is 1.5 s after it is dealt |
| Steady | **Broken:** 159 nodes on 14 hosts fell under 80 samples a second, and 2 refused |
| Recovers | The slowest start took 54.2 s. **Not shown to hold:** 2 nodes had no reported sighting for up to 122 s, and the hosts report only some |
| On the 990 hosts with under a tenth stolen and no stall of 0.25 s | **22** slow nodes, and those 2 |
| The median host's CPU: whole run; busiest 10 s | **35%; 65%**. The goals are under 35% and 55% |
| Median time to serve: restart; heal; later join | **7.7; 7.3; 16.6 s** |

[The journal](thousand-hosts.md) says which nodes are slow.

0.7.0 ran on 16 such hosts, with `--gather 50ms` and MTU 1,500. Their processors differ up to twofold. One client in ten calls `Sample`, and [its slow calls are traced](slow-calls.md).

| Daemons a host | Scenario, seed | Calls over 100 ms; the slowest | Median host's CPU: run; busiest 10 s | Verdict |
|---|---|---|---|---|
| 50 | `tessellate`, 520301 | 4 of 164,464; 0.19 s | 28%; 52% | Every promise held |
| 50 | `real-faults-16.toml`, 520302: hosts paused, without power, destroyed and cut off | 2 of 186,957; 0.10 s | 29%; 55% | No limit passed. Steady and Recovers have no verdict, since a seed was destroyed |
| 100 | `tessellate`, 520303 | 45 of 329,107; 0.29 s | 49%; 96% | **Steady broke** at two nodes in the cold start, on a host with 12% stolen. The rest held, with a slowest start of 58.8 s |

## Joining

These launches have every lie. The first is of a62bbc58, and the others of 2a2adcf6. Nodes start over 30 s, so the first wait about 22 s for the floor. The scenarios are in `lab/sim/testdata`, and [the journal](slack-in-starts.md) derives the limits.

| Seconds to serve | Median | 99% | Slowest | Goal | Limit |
|---|---|---|---|---|---|
| The launch of `tessellate`, 5,000 nodes (seed 108311) | 23.5 | 38.5 | 45.7 | 50 | 38 |
| With three fifths of 2,500 behind closed routers (`closed-routers.toml`, seed 7701) | 24.4 | 40.3 | 44.2 | 50 | 38 |
| A later join (`launch-and-heal.toml`, seed 7703) | **12.6** | 17.6 | 17.6 | A median of 8 | 10.9 |
| The end of a split of 45 s, in that run | 7.0 | **11.3** | 17.9 | 99% in 7 | |

`sim lab/sim/testdata/prefixes-12000.toml --seed 270303 --ledger --measures` has 12,000 prefixes, every lie and the full flood. The promise is to serve within 60 s. The limits are arithmetic.

| After | Median | Slowest | Packets received until it serves | Limit |
|---|---|---|---|---|
| A cold start of the whole network | 24.4 s | 49.1 s | **22,100** | 7,500 packets |
| Joining a running network | **13.9 s** | 30.6 s | 7,900 | 4 s |
| A restart with a good disk | **6.0 s** | 15.0 s | 4,800 | 4 s |
| The end of a split of 45 s | **5.7 s** | 28.1 s | | 4 s |

A node that joins during the split crawls until it ends, and receives **61,000** packets. With only 8 honest seeds (`prefixes-12000-8-seeds.toml`, seed 270304), the slowest cold start took 48.3 s, and the busiest seed received 22,000 packets a second.

`bench/cmd/starts -daemons 9` gives a real daemon's CPU over 20 s, as a multiple of a steady 20 s, in three runs. The goal for the first three columns is 1.

| A cut | Cut off | A heal | A restart | A join |
|---|---|---|---|---|
| **1.21 to 1.26** | **1.09 to 1.14** | **1.30** | 1.86 to 1.97 | 2.0 to 3.0 |

The 5 s before a healing node serves take twice the steady rate.

## Consensus parameters

A quorum's odds assume that rounds are independent. These are the clients of the simulated `tessellate` above.

| | peersample | Independent draws |
|---|---|---|
| Prefixes in 20 rounds, as a share of the expected: mean; worst | 0.998; 0.929 | 1.000; 0.965 |
| Rounds that share over half of their peers with an earlier one | 1.1 in 10,000 | 0 |
| Lucky streaks in 100,000: whole run; a node's first minute | 7.6; 7.5 | 7.4; 7.2 |

The stated reach was over 10 points out in 0.29% of the rounds.

### Longer streaks

A user meets its peers again after 20 rounds, so a rule that needs more in a row is less safe than arithmetic says. This is the chance that so many rounds each get 15 of 20, while 80% of 12,000 prefixes vote yes. It is from `go test ./internal/node/protocol/core -v -run LongStreaks -long-streaks`.

| Rounds in a row | Draws a second | 20 | 30 | 40 | 60 |
|---|---|---|---|---|---|
| Independent draws | | 1.3e-2 | 1.6e-3 | 1.9e-4 | 3.1e-6 |
| Four rounds a second | 20 | the same | 1.8 times | 3.9 times | 23 times |
| With `draws-per-second = 40` | 40 | the same | the same | 1.1 times | 1.7 times |
| 20 rounds a second | 30 | the same | 1.1 times | 2.2 times | 12 times |
| With `draws-per-second = 40` | 40 | the same | the same | 1.3 times | 4.6 times |
| Four a second, with [no name](../docs/reference.md#names) | 90 | the same | the same | the same | the same |

## Outages

These simulations lose a quarter of the prefixes. The promise is 95% of the survivors' rounds. Up to 5% of them stop at some time, mostly for want of answered draws, as on a poor link. A start is that of a node which joins or restarts meanwhile, and the goal is 60 s.

| Scenario | Nodes; seed | Rounds served | Worst node, 5 minutes | Starts: median; over 60 s |
|---|---|---|---|---|
| `quarter-lost --duration 6m45s`, under the full attack | 50,000; 327912 | 98.8% | 14.7% | 33 s; **1,581 of 6,626** |
| `quarter-lost` in 1,500 prefixes, with a tenfold flood, for 220 s | 5,000; 1 | 99.3% | | 45 s; **10 of 155** |
| In 500 prefixes, under the full attack, with `over = "2m"`, for 9 minutes | 1,200; 9151 | 99.4% | 14.3% | 27 s; 1 of 154 |
| `slow-rolling-restart` | 600; 12 | 99.5% | 12.0% | 24 s; 0 of 389 |

Among the 50,000 the loss came at 50 s, and every promise held. 33,860 nodes filled a window, and the slowest start of the launch took 43.9 s. 0.7.0 has not been run with a deeper loss at that size.

The sweep puts a real core among 12,000 modelled prefixes, with crowds and poor links, but without churn or a flood. It has six nodes for 11 minutes at each of 31 depths from 10 to 50%, in each of seven kinds of loss:
`go test ./internal/node/protocol/core -v -run EveryDepth -sweep 6 -sweep.seed 500`. These are its plain cuts. The *margin* is the least number of standard errors between a full window's mean and 15%.

| Lost | 10% | 19% | 21% | 23% | 25% | 26% | 27% | 28% |
|---|---|---|---|---|---|---|---|---|
| Requests served | 100% | 100% | 100% | 100% | 100% | 100% | **59%** | 8% |
| Worst node, 5 minutes | 12.6% | 13.4% | 13.5% | 13.6% | 13.9% | 14.1% | 14.0% | |
| Margin | 9.4 | 6.2 | 6.7 | 6.5 | 6.9 | 6.7 | 5.6 | |
| Packets sent a second | 39 | 63 | 85 | 110 | 154 | 181 | 158 | 107 |
| Router entries of a closed node, at a timeout of 30 s | 830 | 980 | 1,310 | 1,750 | 2,530 | 3,060 | 2,200 | 1,270 |

In slow eclipses, dips, timed cuts, restarts, and two kinds of silence by attackers, no window that was half filled passed 14.3%. The least margin of a full one was 5.7, at 27%, and an earlier sweep had 5.4 there. By arithmetic, one of 50,000 nodes passes 15% in a given 5 minutes with a chance of 0.4% at a margin of 5.86, and 5% if all were at 5.4.
A window that a refusal leaves half filled has a margin of about 4, as it has at the floor, so [some of those pass 15%](bugs/open/k2-timed-cuts.md).

Real daemons under `bench/cmd/steady`, with the floor raised to stand for the loss (`arg=--min-prefixes=12800` is 25%), and peers that draw as often:

| Lost | None | 21.5% | 23.5% | 25% | 26% |
|---|---|---|---|---|---|
| Challenges a second | 21 | 38 | 55 | 78 | 102 |
| CPU of a sampler, as a multiple | 1 | 1.4 | 2.0 | 2.5 | 3.1 |
| CPU of a voter | 1 | 1.2 | 1.4 | 1.6 | 1.8 |
| A voter's packets out; kB out, a second | 253; 51 | 283; 60 | 318; 68 | 367; 79 | 412; 89 |
| Its votes | 99.95% | 99.95% | 99.98% | 99.98% | 99.94% |

## A stale floor

With the floor at two thirds of the network and `min-reach` at two thirds, the worst node draws **15.9%** in `lab/sim/testdata/long-split.toml` (`floor = 0.833` under `[node]`, seed 48131). With a tenth of the right floor, attackers alone meet it, and new nodes drew up to **77%**† in their first seconds.

## Crowds

The hosts of one prefix divide its samples, so a crowd is where nodes starve. These runs have seed 40519, but for the last two, and the files are in `lab/sim/testdata`.

| Scenario | Starved | Longest wait to be sampled (promise: 120 s) |
|---|---|---|
| `one-address.toml`, 6 minutes: 150 nodes on one address | 0 | 42 s |
| `next-door.toml`: two fakes in a node's own /24 | 0 | 8 s |
| `neighbours`, 1,000 nodes, 6 minutes: a /24 each in a /16 full of fakes | 0 | 42 s |
| `crowd-2500.toml`, seeds 99344, 76210, 69163, 13112 and 64156: 2,500 in one /16 | 0 | 92 to 120 s |
| That, on seed 99344, built so that [no list marks a host](great-crowds.md#a-second-reading), as among many hostile crowds | **1** | 125 s |

That crowd is near the limit. Its long waits suggest that one node starves in five such runs, and with ideal independent draws one would in 25. Among 50,000 nodes at four rounds a second, even and independent draws can cover [about 3,500 in a prefix](bugs/open/k15-crowd.md#the-largest-crowd-that-can-be-covered), and ours about 2,800. Both figures are computed. Where each of 2,000 was due only 9.7 samples, **6** starved.

## Cost

`bench/cmd/steady` runs the daemon as one of 50,000 nodes, at four rounds a second. `bench/costs` runs these rows at once for any checkout, most with eight daemons for two minutes. 3fb21742 and 0.6.0 took turns on an otherwise idle machine, three times each. On another day the shares [may be 0.05 or more higher](keys-with-seats.md#on-an-idle-machine).

| The daemon | Median (range) | Of 0.6.0's | Required | Share of a core |
|---|---|---|---|---|
| A sample under the lab's flood, each with its own Go client | 34 µs (33 to 35) | **0.77** | 0.70 | 0.27% |
| Under as many challenges | 63 µs (63 to 65) | 0.49 | 0.55 | 0.5% |
| If each of those offers a fresh share (`-kind share`) | 60 µs (57 to 60) | 0.47 | 0.55 | 0.5% |
| A vote, with `SetReply`, replies of 32 bytes and no flood | 99 µs (95 to 99) | 0.67 | 0.70 | 0.8% |
| At 20 rounds a second | 48 µs (48 to 49) | 0.50 | 0.90 | 1.9% |
| A voter's traffic at four rounds | 133 GB a month | 0.77 | 0.85 | |
| A sampler's own memory, among 70 | 8.4 MiB | 0.70 | 0.75 | |
| A voter's, among eight | 8.9 MiB (8.9 to 9.1) | 0.75 | | |
| A sample of the library in `versus`, six runs on eight cores | 16.4 µs (15.8 to 17.3) | 0.80 of 1accaed's | 1.0 | |

The next rows are single runs of an earlier commit, on a busy machine.

| | Now | Share |
|---|---|---|
| A vote, as the mean over Ethereum's shape (`-mix`) | 108 µs | 0.70 of 0.6.0's |
| A vote among 1,500 nodes | 93 µs | 0.66 of 0.6.0's |

A poll's 15th vote (`-nth 15`) comes 9.5 ms later than at dc743fb (9.0 to 10.5), and its last 9 to 13 ms. The least Go program with the same packets and cryptography, `bench/cmd/floor`, takes 21 µs a sample and 74 a vote.

A daemon peaks at 24 MiB, and holds 8 to 10 apart from the program, which the daemons of a host share. With `GOGC=200` in its environment it takes about 3.5 MiB more, and a few percent less time.

A vote costs about a tenth less in the library, and a fifth more with a schedule in JSON, gRPC or Python. It costs twice as much with a Go program that answers each query: [each way in](gathering-by-demand.md#each-way-in). A round of 20 takes 0.3 ms from the Go client, 0.9 in JSON and 1.0 by gRPC (`-use call -via json`).

`bench/cmd/versus` runs 1,000 identities of the library in one process, 80% of them in 10% of the prefixes, without a flood. We give four samples for each draw, and discv5 one.

| For each sample, three runs | Hostile | CPU, µs | Packets | Bytes |
|---|---|---|---|---|
| peersample | 10% | 19.5 (18.2 to 19.5) | 0.57 | 133 |
| go-ethereum v1.17.10 discv5, pings cached | 80% | 1,440 (1,420 to 1,500) | 2.0 | 820 |

That is 74 to 78 times less CPU, but the ratio [depends on the machine](final-timings.md#the-library). On another, the same discv5 took 606 µs† and our cost was about the same. So count on **about 32 times**, where the goal is 40.

## Traffic

On the real hosts a serving node sent 110 packets and 26 KB a second under the flood, and received 345 and 85 KB. Without a flood, a sampler moves about 60 GB a month, in and out (`bench/cmd/polling`).
It wrote to 2,240 addresses in 30 s, which overflows a router with 1,024 entries. A third party that attackers named in their lists and forged as their source got 18 MB/s.

## Polling

A voter polls 20 peers four times a second. The mean node answers 80 queries a second, and one that is alone in its prefix 333. With round trips of 20 to 300 ms, the median poll in `steady` takes 333 ms, and over 99.9% of the votes arrive.

`bench/cmd/polling [-polled 333]` adds 1% loss, and includes the application and packet headers.

| | Polls | The libp2p adapter |
|---|---|---|
| The mean node: share of a core; GB a month | 1.3%; 176 | 40%; 1,820 |
| Alone in its prefix | 2.2%; 432 | 73%; 4,700 |
| Votes within 500 ms, for each of those | 98.8%; 98.5% | 98.7%; 98.8% |

Connections that were already open got 98.9%. The counted hostile share was at most 0.16 points over the sampled one. A voter takes [thousands of entries](../docs/volunteer.md#a-small-router) in a router's table.

In [the example chain](../examples/chain), 50 validators on loopback finalise a block in 1.8 s at the median, where the goal is 4 s. That becomes **5.7 s** if nine silent daemons are sampled too, since each poll then waits out its timeout. A new block is final everywhere within 20 s of each fault: `go -C examples/chain test ./e2e -run Chain -full -v -quiet 60s`. In 1,176 simulations with two lying signers it never forks. It goes on within 48 s if they are two-faced, and within 108 s under six other tactics: `go -C examples/chain test ./finality -seeds 12 -timeout 1h -v`.

## What each pace costs

`bench/cmd/steady -flood 0 -daemons 1 -warmup 30s -duration 20s -rounds R` runs one of 50,000 nodes that all keep that pace. A voter adds `-use vote`, and one that is alone in its prefix `-challenges 85`. Queries have 40 bytes, and replies 200. 0.7.0 (as of 1532df2b) and 0.6.0 shared one core of a busy machine, which raises both figures.

| Rounds a second | Node | Share of a core | 0.6.0 | KB a second: in; out | Uplink, with headers | Entries in a router | With [the rule](../docs/volunteer.md#a-small-router) |
|---|---|---|---|---|---|---|---|
| 4 | Sampler | 0.38% | 0.35% | 10; 10 | 0.09 Mbit/s | 1,200 | 80 |
| | Mean voter | 1.7% | 1.6% | 41; 40 | 0.36 | 5,700 | 400 |
| | Lone voter | 2.7% | 2.6% | 78; 124 | 1.1 | 15,000 | 1,100 |
| 20 | Sampler | 0.83% | 0.78% | 14; 13 | 0.12 | 1,800 | 120 |
| | Mean voter | 4.0% | 3.9% | 169; 165 | 1.5 | 8,500 | 1,400 |
| | Lone voter | 8.5% | 7.9% | 307; 563 | 5.0 | 22,000 | 3,800 |
| 50 | Sampler | 1.5% | 1.5% | 14; 13 | 0.12 | 1,800 | 120 |
| | Mean voter | 10.7% | 10.8% | 397; 379 | 3.5 | 8,500 | 1,400 |
| | Lone voter | 20.5% | 18.4% | 717; 1,364 | 12 | 22,000 | 3,800 |

The entries are arithmetic, for a reachable node behind Linux, and leave out pings. Each draw by the node or of it takes one: 40 a second at four rounds and 60 at more, or 105 and 158 at a lone node. An entry lasts for 30 s, or 142 s if its seat is polled. With the rule it lasts for 2 s after each packet. At four rounds that is up to a sixth over [what a router held](../docs/volunteer.md#a-small-router) without the rule, and a tenth under with it.

Each of these voters answered every query, and got over 99.9% of its votes. So did a lone one whose Go application answers each query (`-app`), which together took 15% of a core at 20 rounds, and 33% at 50.

In `peersample-lab run voting-fast`, 30 daemons poll 20 times a second, and three of them get 40,000 hostile queries a second. Among running nodes, the worst got 99.96% of its votes, and the worst gave 99.94%. With 20 daemons at 50 rounds, under the same flood for 90 s, both were 99.89%. A daemon that got a lone node's 1,700 queries a second gave 100.0% under that flood. In virtual time, [some cases](quotas-by-pace.md#costs-and-limits) fall short under a flood. A lone voter whose application has time for 2,700 queries a second gives **14%** if 1,100 prefixes flood it within their quotas. At 50 rounds a node that is short of time gives a crowded prefix as few as **53%**.

### Snowman

`bench/snowman` runs the Snowman package of AvalancheGo 1.15.0 on `Votes`, with its defaults: 15 votes of 20, in 20 polls in a row, with four open. The nodes are embedded, with round trips of 25 to 310 ms and 0.5% loss. Blocks have no rivals. The same engine runs beside it on a model of a known list of validators, with the same delays, loss and timeout.

These are the ranges of seeds 8341 to 8343, in virtual time. All of 100 nodes finalise one block after another, which takes up to 19 polls a second. No vote was wrong, and no poll was refused.

| Finality | All answer | A tenth are silent | The 30 s after a tenth die |
|---|---|---|---|
| Median | 0.99 to 1.05 s | 1.08 to 1.16 s | 1.13 to 1.16 s |
| Times the list's; the goal is 1.05 | 1.02 to 1.03 | 1.01 to 1.05 | 1.02 to 1.04 |
| Times that of a list without loss | 1.03 to 1.04 | 1.04 to 1.07 | 1.05 to 1.08 |
| The slowest 1% take at least | 1.4 s | 2.6 to 2.8 s | 2.0 to 2.2 s |
| On the list | 1.4 s | 2.7 to 3.1 s | 2.9 to 3.0 s |

| Other runs: the median, times the list's | All answer | A tenth are silent | After a tenth die |
|---|---|---|---|
| 30 of 600 nodes poll (seeds 7101, 7102) | **1.08, 1.07** | **1.07, 1.07** | 1.01, 0.97 |
| Real time, all of 24 (9411) | 1.05 | 1.03 | 1.01 |
| Real time, 8 of 24 (9412): the library, the Go client | **1.09, 1.08** | **1.06, 1.08** | **1.05, 1.06** |

A node that is not polling reads its queries only every 31 ms, which is why those runs miss the goal. After a burst of losses a node spaces its packets for a minute. If all do, finality takes **1.3** times the list's.

Reading every 4 ms raises the CPU of a voter at 20 rounds a second by 30 to 45%, from about 4.3% of a core. With each vote checked as it comes, as for `Votes`, that is 55 to 70%. Each poll of `Votes` also takes 0.5 ms through the Go client, 0.8 ms through gRPC and 1.7 ms through JSON, at both ends together. [The journal](quorums.md) has the method.

## Nodes on a core

`taskset -c 0 peersample-lab run voting --nodes N` runs real daemons, Snowball, the attackers and the judge on one core for 8 minutes. No two decisions conflicted.

| Voters | Seeds | The core: whole run; busiest 10 s | Promises |
|---|---|---|---|
| 50 | 9312, 48117 to 48119 | 56 to 67%; 73 to 87% | All held |
| 60 | 48120 | 66%; 86% | All held |
| 75 | 48121 | 80%; 100% | **Steady broke:** two nodes were slow in the cold start |
| 100, the goal | 77021 | 82%; 100% | **Steady broke:** nearly all were slow at times, and 1% of the polls were refused as overloaded. Outside faults 98% of the votes came |

With 50, a question on which all agree was final in 3.7 to 3.9 s at the median. Nodes on the poorest links seldom finalised, at a timeout of 500 ms.

On three cores of a faster processor (Zen 5), 80 voters a core **broke Steady** at one node, in the cold start (seed 61208). With 100 the cores are always full (61207).

Samplers are run by `peersample-lab run tessellate --nodes N`, on six such cores for 10 minutes. [The journal](bursts.md) traces their bursts.

| Samplers | Seeds | The cores | Promises |
|---|---|---|---|
| 900 | 116667 twice, 38209 | 47 to 54% | All held |
| 1,200, the goal | 70411 | About 70% | **Steady broke:** 44 nodes were slow in the split or after the heal |

### One large machine

`bench/capacity LOAD N` starts real daemons under attack, kills a tenth for 10 s, and splits and heals them. Its three minutes are too short to judge fairness and recovery in full. Each row is one run on 32 idle virtual cores (AMD EPYC, family 25), with the same lab for both releases.

| Load | Release | Daemons | Promises | The cores, when steady | Slowest 1%; 0.1%, ms | The same in faults |
|---|---|---|---|---|---|---|
| Samplers | 0.6.0 | 3,000 | None broke | 46% | 13; 131 | 12; 37 |
| | 0.6.0 | 3,540 | **Steady broke** at one node | 54% | 16; 106 | 13; 37 |
| | 0.7.0 | 4,000 | None broke | 55% | 18; 98 | 15; 37 |
| | 0.7.0 | 4,720 | None broke | 65% | 25; 106 | 20; 82 |
| Voters, 4 polls a second | 0.6.0 | 1,550 | None broke | 86% | 786; 786 | 786; 786 |
| | 0.7.0 | 1,390 | None broke | 50% | 721; 721 | 721; 786 |
| | 0.7.0 | 1,700 | **Steady broke** at 1,279 nodes, in the heal | 79% | 786; 1,049 | 721; 786 |
| Voters, 20 | 0.6.0 | 500 | None broke | 90% | 786; 786 | 721; 786 |
| | 0.7.0 | 650 | None broke | 67% | 721; 786 | 721; 786 |

A round is timed from when it is asked for or due, and a poll from when it was to begin. A poll that lacks a vote waits out its timeout. For polls the fault is the kill alone. Where no row broke, the limit was not found. **No gain is shown for voters at 4 a second.**

### A full core

`bench/cmd/overload -seed 51 -rates 10,20,30,40,60,80,120 -span 15s -rest 11s` runs 27 daemons on one core of a busy virtual machine, beside 3 attackers who are never short of CPU. Round trips are 20 to 300 ms, with 1% loss. A fifth of the daemons have an application that takes their queries. Each row includes the load's sudden start.

In that run, 1,380 polls a second were good of 1,620, and 930 of 3,240. 2c504bcf had 494 of 540, and 9 of 1,080. These are of `-rates 40,50,100`, on seeds 10531, 76524 and 57536:

| Polls asked for, a second | With 15 votes | Failed, at most | Over 100 ms past the timeout | Longest poll | Attackers' share of the votes is over that of the samples by at most |
|---|---|---|---|---|---|
| 1,080 | 973; 997; 954 | 0 | 0.7 to 1.1% | 1.07 s | 0.1 points |
| 1,350 | 1,273; 916; 1,260 | 0 | 1.0 to 2.2% | 1.06 s | 0.3 |
| 2,700 | 1,270; 1,015; 1,052 | 0.1% | **4.8 to 6.2%** | 1.18 s | 0.5 |

At twice the best load, 100%, 102% and 83% as many polls were good, where 80% is wanted. The machine's speed varies by a third from minute to minute, and a run of a similar build had 73%. Every daemon served every round of samples, and no poll failed or was refused from 0.1 s after the load. Lateness is timed at the client, as a share of the polls that were made, and half of it is in the load's first second. Of a late poll's extra 165 ms the daemon [waited for the core](full-core.md#the-rest) for 152, and none of 714 would have been late without that. Refusals are not free: 2,300 calls a second for them take about a third of the core. With 45 daemons in 18 prefixes, 838, 752 and 618 polls were good of 1,125, 1,575 and 3,150.

## Lasting neighbours

Twenty real nodes each kept 64 neighbours for a simulated day, under the attackers of `liars`. The 50,000 honest nodes around each were scripted, with the usual churn and loss, and a split of 45 s every three hours. The goal is within a point of 10%, with no drift.

| Hostile | Hours 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | The day |
|---|---|---|---|---|---|
| Neighbours (± 0.34; the day ± 0.17) | 9.6% | 10.0% | 10.2% | 10.2% | 10.0% |
| Samples that are kept until they leave | 47% | 79% | 88% | 91% | 76% |

`go test ./lab/sim -v -timeout 0 -run NeighboursStay -stage.nodes 50000 -stage.runs 20 -stage.hours 24 -stage.seed 7301`. A neighbour lasted 17 minutes on average. The 64 cost 6 challenges a second, and 0.05% of a core beside those.

Attackers can keep the prefixes that hold a victim's slots, and trade the rest of their tenth for fresh ones. These are single days of one node, each ± 1 point:

| Each is traded once in | A day | 6 hours | An hour | 10 minutes |
|---|---|---|---|---|
| Hostile neighbours | 8.7% | 11.7% | 14.7% | 30.5% |

`go test ./internal/node/protocol/core -v -run NewSeedsBound -neighbours.hours 24 -neighbours.seed 811 -neighbours.period 1h`.

## Gossip

Real gossipsub 0.20.0 over QUIC, in virtual time, with round trips of 20 to 300 ms, no loss and blocks of 2 KiB. Each of 45 honest hosts has eight neighbours, which the test draws. 100 attackers in a tenth of the prefixes dial every host, graft and forward nothing. The ranges are over seeds 71 to 74 of `go -C libp2p test ./gossip -v -run Attackers -full -seed S`.

| Honest hosts | | Slowest 1% of blocks, ms | Attackers in the mesh | Hosts ever without an honest mesh peer |
|---|---|---|---|---|
| A prefix each | `gossip.New`, no attack | 149 to 159 | | 0 |
| | `gossip.New` | 150 to 155 | 10 to 11% | 0 |
| | Plain gossipsub that dials the same neighbours | 2,780 to 3,096 | 79 to 82% | 39 to 43 |
| 30 in three prefixes | `gossip.New`, no attack | 208 to 237 | | 0 |
| | `gossip.New` | 210 to 226 | 10 to 11% | 0 |
| | Plain gossipsub | 2,663 to 3,545 | 81 to 83% | 37 to 42 |

Seed 1 was worse for the crowded hosts: 272 ms, against 212 without the attack. Unattacked, plain gossipsub is quicker there, at 152 ms. With blocks of 128 KiB it takes 688 ms against 838, and a host sends 4.3 copies of each against 10.3.

| Neighbours | Go client | gRPC | JSON | `peersample neighbours` | The same, with empty slots |
|---|---|---|---|---|---|
| 8 | 27 µs | 36 µs | 123 µs | 17 ms | 6 s |
| 64 | 213 µs | 209 µs | 740 µs | 14 ms | 11 s |

The first three are for one change to pass through the API (`go test ./server -run - -bench Neighbours`). The command ran on a devnet of 70.

## Signed files

Among 4,000 simulated nodes, flooded by attackers who withhold files and lie about serials, each of three files reached all nodes within 15.7 s. A halted network served again within 21.4 s: `go test ./lab/sim -run ASignedFile -v -file-nodes 4000 -file-seed 2028`.

## Census

Among 500 simulated nodes, every census signalled a growth of a tenth within 104 s, and a holder of over 5% within 87 s: `go test ./internal/node/report/census -v -run AnArrival -nodes 500 -seed 3`. After [a loss of 40%](census-in-a-loss.md), the count was typically 3.6% out at 30 s.†

## AS maps

These use the map of 2025-12-04, with one honest node in each /16. Each cell is for nodes in random routes, which are mostly those of small providers, and then at random addresses.

| Honest /16s | 40 | 200 | 1,000 |
|---|---|---|---|
| *Expected, in 20 networks* | | | |
| They count for | 38.7; 34.5 | 198; 176 | 999; 886 |
| The worst AS tried, in any of them | 3.1; 3.7% | 2.0; 2.0% | 2.0; 2.0% |
| A tenth of the /16s, each in an AS of its own | 10.3; 11.5% | 10.1; 11.2% | 10.0; 11.1% |
| *Simulated, beside an attacker in all 2,875 of Amazon's /16s* | | | |
| Its mean share | 2.7; 3.4% | 2.1; 2.1% | 2.0; 2.0% |
| At the worst node, in 2 minutes | 3.2; 3.8% | 2.9; 3.0% | 2.9; 3.1% |
| The slowest start, in a launch | 41; 44 s | 45; 46 s | 49; 52 s |
| Samples a second, at the slowest node | 80; 80 | 80; 80 | 80; 80 |
| The longest that an honest tenant of Amazon went unsampled | 7; 9 minutes | 3; 3 minutes | 20; 58 s |
| Minutes simulated | 30 | 10 | 5 |

The expected figures are from `go test ./internal/node/policy/asmap -v -run Over4Percent`, which needs that map. The others are one run each of `go -C bench run ./cmd/cloudshare -asmap FILE -place routes|addresses -nodes N -sim cloud16 -duration D`.

With no attacker in their cloud, tenants waited a second. One in each of its /24s leaves a tenant as little as 1/256 of the draws behind those waits, so that it can wait for hours. That is by expected shares, and was not simulated.

## BASALT

With `sim --sampler basalt` at 50,000 nodes and a tenfold flood, published BASALT's worst node draws 12.5%, and 136 nodes starve.† It has no check of liveness, so with ghosts and poison (5,000 nodes) it draws 96%. Admitting by frequency draws 100% under the flood alone.

## Independent check

The [black-box check](../audit) kills, pauses, cuts off and restarts real daemons under load, in networks of up to 160 prefixes. In its last whole run, on an overloaded machine, **370 of 385** checks held. Fourteen of the rest were in trials that were starved of cores, and held when those were run again. In the other, a voter on too thin a link understated its reach. [The journal](fault-check.md) has every run.

## The page in 0.9.1

By eae55c50 the page had again grown, to 4,450 words, and most of its figures were of 0.7 and 0.8. It now holds only those of 0.9. This is the whole page as it stood. Its first paragraph is wrong in part: `git blame` shows that the first table of Joining, all of Outages and Cost, Gossip and go-ethereum were of 0.9.

What peersample was measured to do, and how to measure it again. The first run under Fairness, the sweep of losses, the crowd of 2,500 and the audit are of 0.8. Unless it says otherwise, every other figure is of 0.7, and each is from one run on an AMD EPYC virtual machine. **Bold** marks a missed goal or a broken promise.

A simulation is `peersample-lab sim SCENARIO --nodes N --seed S --measures`, and scenario files are in `lab/sim/testdata`. It is [judged](../lab/docs/judging.md) by [the four promises](../docs/threat-model.md#what-is-promised): Fair, Verified, Steady and Recovers. A node *starves* if nobody samples it for 2 minutes.

### Fairness, as of 0.9.1

`tessellate` is the full attack. Attackers have four identities for each honest node, in 10% of the prefixes. They tell [every lie](../lab/docs/attacks.md), and send a hundred times the honest gossip. 3% of the nodes are replaced each minute. The promise is at most 15% at the worst node, and among 50,000 an ideal sampler gets about 12%.

| Nodes | Rounds a second | Seed | Mean hostile | Worst node, 5 minutes | Oldest sample | Starved | Verdict |
|---|---|---|---|---|---|---|---|
| 50,000 | 4 | 901709 | 10.1% | 11.8% | 26.5 s | 0 | Every promise held |
| 100,000 | 4 | 404512 | 10.2% | 12.0% | 26.5 s | 0 | Every promise held |
| 50,000 | 20 (`twenty-rounds-50000.toml`) | 409077 | 10.1% | 11.7% | 26.5 s | 0 | Every promise held |

The last two runs [predate](twice-the-size.md) the latest changes to outages. Among 100,000, the longest wait to be sampled was 99 s.

### Consensus parameters, as of 0.9.1

A quorum's odds assume that rounds are independent. These are of the first run under Fairness, by [the lab's measures](../lab/docs/judging.md#independence).

| | peersample | Independent draws |
|---|---|---|
| Prefixes in 20 rounds, as a share of the expected: mean; worst | 1.000; 0.916 | 1.000; 0.960 |
| Rounds that share over half of their peers with an earlier one | 0 | 0 |
| Lucky streaks in 100,000: whole run; a node's first minute | 7.3; 7.5 | 7.2; 7.7 |

The reach that a round states was over 10 points out in 0.24% of the rounds.

#### Longer streaks, as of 0.9.1

An application meets its peers again after 20 rounds, so a rule that needs more in a row is less safe than arithmetic says. This is the chance that so many rounds each get 15 of 20, while 80% of 12,000 prefixes vote yes. It is from `go test ./internal/node/protocol/core -v -run LongStreaks -long-streaks`.

| Rounds in a row | Draws a second | 20 | 30 | 40 | 60 |
|---|---|---|---|---|---|
| Independent draws | | 1.3e-2 | 1.6e-3 | 1.9e-4 | 3.1e-6 |
| Four rounds a second | 20 | the same | 1.8 times | 3.9 times | 22 times |
| With `draws-per-second = 40` | 40 | the same | the same | 1.1 times | 1.7 times |
| 20 rounds a second | 30 | the same | 1.1 times | 2.2 times | 12 times |
| With `draws-per-second = 40` | 40 | the same | the same | 1.3 times | 4.6 times |
| Four a second, with [no name](../docs/reference.md#names) | 89 | the same | the same | the same | the same |

### Joining, as of 0.9.1

The promise is to serve within 60 s. `bench/cmd/starts -daemons 3 -seed 74213` times nine real daemons for each size of network, among stand-in peers under the flood. This is one run of e22d0429 beside 0.8.2, on a busy machine. A busy host, a network under 90 s old, or [lists that are held up](reading-twice.md#what-it-costs) make it slower.

| Seconds until it serves | Prefixes | Median | Slowest | 0.8.2: median; slowest | Goal |
|---|---|---|---|---|---|
| A join | 24 | 4.5 | 5.0 | 8.9; 9.3 | 5 |
| | 600 | 4.7 | 5.7 | 8.8; 9.6 | 5 |
| | 12,000 | **6.4** | 6.5 | 12.1; 12.7 | 5 |
| A restart | 24 to 12,000 | **2.6** | 2.9 | 7.6 to 7.8; 8.3 | 2.5 |
| The end of a split | 24 | **4.5** | 5.0 | 9.2; 10.7 | 2.5 |
| | 600 | **4.0** | 4.4 | 8.0; 9.8 | 2.5 |
| | 12,000 | **4.1** | 4.6 | 8.3; 8.6 | 2.5 |

The rows for 50,000 simulated nodes are of 0.8.2, and were not rerun. In a launch the nodes start over 30 s, so the first wait about 22 s for enough others.

| Seconds until a node serves | Nodes | Median | 99% | Slowest | Goal |
|---|---|---|---|---|---|
| A launch, in the first run under Fairness | 50,000 | 23.2 | 36.9 | 50.4, or 33.6 from when the floor could be met | All in 50 from then |
| A later join, in that run | 50,000 | **15.0** | 22.7 | 30.5 | A median of 8 |
| A restart with a good disk, in that run | 50,000 | 8.2 | 10.5 | 11.9 | |
| The end of a split, in that run | 50,000 | 7.0 | **12.2** | 25.1 | 99% in 7 |
| A launch with three fifths behind closed routers (`closed-routers.toml`, seed 640131) | 2,500 | 24.2 | 40.2 | 42.5 | All in 50 |

### Outages, as of 0.9.1

These are simulated under the full attack, with churn, as variants of `deep-loss`. *Served* leaves out each start's first minute. Brackets mark a run too short for a full window. [The journal](judging-deep-losses.md#losses-once-the-gate-was-one-test) has each run's seed and code, those with real daemons, and what was not run.

| Prefixes | Lost | Served; in the worst 5 s | Worst node | Margin | Requests a second, and with replies: median node; busiest |
|---|---|---|---|---|---|
| 300 | 29% | 99.5%; 98.6% | 14.3% | 9.8 | 64, 149; 82, 185 |
| 300, with an AS map | 28% | 99.7%; 99.1% | 13.4% | 14.1 | 62, 150; 84, 187 |
| 2,000 | 29% | 99.8%; 99.6% | (14.0%) | | **136**, 268; **203**, 354 |
| 2,000, with a map | 27% | 97.7%; 96.8% | (13.6%) | | |
| 2,000 | 18%, silent attackers, a split | 99.0%; **88.8%** | (9.1%) | | |
| 12,000, with a map, at 20 rounds a second | 26% | **94.0%; 89.1%** | (13.1%) | | |
| 12,000 | 25%, 28%, a split | **94.3%; 21.7%** | (13.4%) | | |

After a split ends at 72%, nine in ten serve within 30 s among 2,000 prefixes. **Among 12,000, only 21% did after 50 s,** where the loss had come just before the split. Release 0.8.2 sends 128 requests a second among 300 prefixes at 24% lost, and 253 packets with its replies.

The sweep puts a real core among modelled prefixes, with crowds and poor links, but without churn or a flood. Churn hides about 0.8 points more. These are seven nodes among 12,000 prefixes, for 11 minutes at each depth:
`go test ./internal/node/protocol/core -v -run LapsMargins -laps 7 -sweep.seed 84001 -laps.depths 19,22,25,28,28.8,29.8`. The *margin* is the least number of standard errors between a full window's mean and 15%.

| Lost | 19% | 22% | 25% | 28% | 28.8% | 29.8% |
|---|---|---|---|---|---|---|
| Requests served | 100% | 100% | 100% | 100% | 100% | **22%** |
| Worst node, 5 minutes | 13.1% | 13.2% | 13.6% | 14.2% | 14.3% | 14.3% |
| Margin | 7.6 | 10.2 | 11.8 | 10.4 | 9.6 | |
| Packets sent a second; in the busiest minute | 83; 163 | 134; 236 | 143; 248 | 152; 299 | 154; 307 | 165; 347 |
| Router entries of a closed node, at a timeout of 30 s | 1,340 | 2,790 | 2,850 | 2,950 | 2,820 | 2,860 |

With dips, timed cuts, restarts and silent attackers, the least margin of a full window was 6.8. One that a refusal leaves half filled has as little as 4.5, and [a few of those pass 15%](bugs/open/k2-timed-cuts.md).

### Crowds, as of 0.9.1

The nodes of one prefix divide its samples, so a crowd is where they starve.

| Scenario | Seeds | Starved | Longest wait to be sampled |
|---|---|---|---|
| `crowd-2500.toml`: 2,500 of 5,000 nodes in one /16, for 6 minutes | [Ten](full-contests.md#results), at 1825ab52 | **2** in all | 95 to **140 s** |
| `one-address.toml --duration 6m`: 150 nodes on one address | 640107 | 0 | 36 s |
| `next-door.toml`: two fakes in a node's own /24 | 640107 | 0 | 10 s |
| `neighbours --nodes 400 --duration 6m`: a /24 in a /16 full of fakes | 640107 | 0 | 29 s |

Ideal draws would starve 0.4 in those ten runs, and **the requirement of at most one is missed**. Among 50,000 nodes at four rounds a second, ideal draws cover about 3,500 in a prefix, and ours at best 2,800: [by computation](bugs/open/k15-crowd.md#the-largest-crowd-that-can-be-covered), one of so many starves in each run.

### A stale floor, as of 0.9.1

The promises need [a floor that fits the network](../docs/threat-model.md#the-floor). Under half of the right one, they held through cuts (`floor-half-cut`, 300 nodes, seed 640106). Under a tenth, the worst node's first 10 s were 17% hostile (`floor-tenth --duration 90s`, 500 nodes, seed 640105). Attackers alone meet that floor, so **a newcomer that hears only of them draws nobody else**.

### AS maps, as of 0.9.1

An attacker has all 2,875 of Amazon's /16s, and each honest node a /16 at a random address. With the map of 2025-12-04: `go -C bench run ./cmd/cloudshare -asmap FILE -place addresses -sim cloud16 -seed 640116 -nodes N -duration D`.

| Honest nodes; minutes | Mean hostile | Worst node, 2 minutes | Longest that an honest tenant of Amazon went unsampled |
|---|---|---|---|
| 40; 30 | 3.2% | 3.4% | **7.6 minutes** |
| 1,000; 5 | 2.0% | 2.8% | 51 s |

An attacker in each of the cloud's /24s could make that wait **hours**, by arithmetic. In networks of those sizes, no AS that we tried can expect over 3.8%, and a tenth of the /16s, each in its own AS, up to 11.5%: `go test ./internal/node/policy/asmap -v -run Over4Percent`.

### BASALT, as of 0.9.1

`sim --sampler basalt` runs [the published algorithm](baselines.md), which keeps a well-ranked address whether or not it answers. These runs have 500 nodes for 6 minutes, and seed 640108.

| | BASALT | peersample |
|---|---|---|
| Worst node under a tenfold flood (`flood-10`) | 11.4% | 11.9% |
| Lucky streaks there, as a multiple of independent draws' | 8.7 | 0.9 |
| Worst node if attackers also name dead addresses (`poison`) | 98.4% | 11.3% |

### Real hosts, as of 0.9.1

`peersample-lab host tessellate --nodes 25000 --seed 520402 --gather 250ms --relay` ran 25,000 daemons on [500 one-core virtual machines](../lab/README.md#on-your-own-hosts), joined by tunnels. Their processors differ up to twofold. **50,000 have not run,** since 1,000 hosts were not available.

| | |
|---|---|
| Fair | Held: 10.1% hostile, and 11.8% at the worst node |
| Verified | Held: the oldest sample was 28.6 s old |
| Steady | **Broken:** 159 nodes on 9 hosts fell under 80 samples a second, the slowest to 64 |
| On the 481 hosts with under a tenth stolen and no stall of 0.25 s | **7** of those nodes |
| Recovers | Held: the slowest start took 46.7 s, and no node starved |
| The median host's CPU: whole run; busiest 10 s | 31%; **58%**. The goals are under 35% and 55% |
| A steady node, each second, under the flood | 110 packets and 25 KB out; 340 and 83 KB in |
| The busiest seed's peak, each second | 1.9 MB out; 10.4 MB in |

Each slow node's host had [over half of its core stolen](full-size-on-hosts.md#who-was-slow) by the hypervisor, for a second or more.

With `real-faults-16.toml` (seed 520401), some of 16 such hosts were paused, lost power, were destroyed or were cut off. Every promise held. With 100 daemons on a core, [**Steady broke**](slow-calls.md).

### Independent check, as of 0.9.1

The [audit](../audit) kills, pauses, cuts off and restarts real daemons at 4 and 20 rounds a second, in up to 160 prefixes. In a whole run at 00e5e36d, **498 of its 500 checks held**. No sample was unfair or unverified, and no vote wrong. Behind a full modem, one node stated a lower reach for a second than the judge allows. One stream marked one seat as too soon. [The journal](fault-check.md#a-whole-run-at-00e5e36d) has both.

### Cost, as of 0.9.1

`bench/costs` runs daemons [of a typical age](modelled-population.md), each as one of 50,000 nodes in 12,000 prefixes, at four rounds a second. Votes have 32 bytes. Medians are of [three runs](hash-chains.md#where-it-ended) of bc7c8417, in turn with 0.8.2 on an idle machine, whose speed drifted by a tenth. Single runs of later builds had both releases side by side on one core of a busy machine, and can be 0.03 out.

| The daemon | Nodes live for | Median (range) | Of 0.8.2's | Side by side | Required |
|---|---|---|---|---|---|
| A vote, with no flood | A day | 83 µs (75 to 86), or 0.7% of a core | **0.81** | 0.69 to 0.71 | 0.70 |
| | Half an hour | 99 µs (92 to 102) | **0.91** | 0.79 | 0.80 |
| At 20 rounds a second | A day | 45 µs (40 to 45) | 0.85 | 0.78 | 0.85 |
| A sample under the lab's flood | A day | 32 µs (29 to 33), or 0.3% of a core | **0.92** | **0.84** | 0.80 |
| | Half an hour | 43 µs (39 to 43) | **1.03** | 0.83 to 0.90 | 0.95 |
| Under as many challenges | A day | 58 µs (53 to 58) | **0.98** | 0.90 | 0.95 |
| | Half an hour | 71 µs (66 to 71) | **1.06** | **0.96 to 0.99** | 0.95 |
| If each offers a share and a chain | A day | 62 µs (59 to 63) | **1.04** | **0.99** | 0.95 |
| A voter's traffic | A day | 108 GB a month | 0.79 | | 0.85 |
| A voter's own memory | A day | 9.8 MiB | 1.10 | | 1.2 |

A daemon peaks at about 28 MiB with the program, which the daemons of a host share.

| Of 0.8.2's, where nodes live for a day | Library | JSON | gRPC | Go client, among 24 prefixes |
|---|---|---|---|---|
| A vote, at 580a7539 | 0.74 | 0.78 | 0.81 | 0.91 |
| A flooded sample, side by side | 0.86 | 0.87 | 0.88 | 0.95 to 1.05 |

In calls back to back, the TypeScript client gets a round in 0.10 ms, where the Go client takes 0.07. A streamed round costs them 350 and 130 µs of CPU ([method](typescript-client.md#cost)).

`bench/cmd/versus` runs 1,000 identities of the library in one process, 80% of them in 10% of the prefixes, without a flood. We give four samples for each draw, and discv5 one.

| For each sample | Hostile | CPU, µs | Packets | Bytes |
|---|---|---|---|---|
| peersample, in one run | 10% | 15.3 | 0.60 | 54 |
| Our first version, 1accaed, in three earlier ones | 10% | 20.5 to 22.6 | 0.52 | 121 |
| go-ethereum v1.17.10 discv5, pings cached, in two of those | 80% | 552 to 595 | 2.0 | 824 |

That is **36 to 39 times** less CPU, where the goal is 50.

### Polling, as of 0.9.1

A voter polls 20 peers four times a second. The mean node answers 80 queries a second, and one that is alone in its prefix 333. With round trips of 20 to 300 ms, the median poll in `steady` takes 333 ms, and over 99.9% of the votes arrive.

`bench/cmd/polling [-polled 333]` adds 1% loss, and includes the application and packet headers. Its figures and the next section's are of 0.7.

| | Polls | The libp2p adapter |
|---|---|---|
| The mean node: share of a core; GB a month | 1.3%; 160 | 37%; 1,810 |
| Alone in its prefix | 2.0%; 373 | 71%; 4,660 |

Both get 98.5 to 99.2% of their votes within 500 ms. The counted hostile share is under 0.2 points over the sampled one.

### What each pace costs, as of 0.9.1

`bench/cmd/steady -flood 0 -daemons 1 -duration 35s -rounds R` runs one of 50,000 nodes that all keep that pace. A voter adds `-use vote`, and one that is alone in its prefix `-challenges 85`. Queries have 40 bytes, and replies 200. Each voter gave and got over 99.9% of its votes.

| Rounds a second | Node | Share of a core | Of 0.6.0's | KB a second: in; out | Uplink, with headers | Entries in a router | With [the rule](../docs/volunteer.md#a-small-router) |
|---|---|---|---|---|---|---|---|
| 4 | Sampler | 0.20% | 0.71 | 9; 9 | 0.09 Mbit/s | 1,200 | 80 |
| | Mean voter | 0.95% | 0.63 | 33; 33 | 0.32 | 5,700 | 400 |
| | Lone voter | 1.7% | 0.68 | 67; 104 | 1.0 | 15,000 | 1,100 |
| 20 | Sampler | 0.34% | 0.89 | 13; 13 | 0.12 | 1,800 | 120 |
| | Mean voter | 2.4% | 0.54 | 137; 136 | 1.3 | 8,500 | 1,400 |
| | Lone voter | 4.9% | 0.54 | 259; 469 | 4.3 | 22,000 | 3,800 |
| 50 | Sampler | 0.50% | 0.81 | 13; 13 | 0.12 | 1,800 | 120 |
| | Mean voter | 5.1% | 0.48 | 324; 323 | 3.1 | 8,500 | 1,400 |
| | Lone voter | 9.9% | 0.48 | 589; 1,108 | 10 | 22,000 | 3,800 |

The entries are arithmetic, for a reachable node behind Linux, and leave out pings. Each draw by the node or of it takes one: 40 a second at four rounds and 60 at more, or 105 and 158 at a lone node. An entry lasts for 30 s, or 142 s if its seat is polled. With the rule it lasts for 2 s after each packet. [The journal](router-tables.md) has what a router held.

Under a flood, [a lone voter with a slow application, or a node that is short of time at 50 rounds](quotas-by-pace.md#costs-and-limits), **gives only some of its votes**.

### Traffic, as of 0.9.1

In the first run under Fairness, a serving node wrote to 2,600 addresses in 30 s, which can [fill a small router](../docs/volunteer.md#a-small-router). A third party that attackers named in their lists, and forged as their source, got 21 MB/s from the whole network. Real hosts has a node's packets and bytes under the flood.

### One large machine, as of 0.9.1

`bench/capacity LOAD N` starts real daemons under attack, kills a tenth for 10 s, and splits and heals them. Its three minutes are too short to judge Fair and Recovers in full. The same lab drove both releases, on 32 idle virtual cores. Most sizes had [one run](capacity.md), and in these only Steady broke.

| Load | Most that held; fewest that broke | 0.6.0 | Slowest 1%; 0.1% at the first size, ms | The same in faults |
|---|---|---|---|---|
| Samplers | 3,900; **3,900**, on another machine | 2,400; 3,000 | 20; 180 | 18; 37 |
| Voters, 4 polls a second | **1,575; 1,650**, in one run of two | 1,600; 1,750 | 721; 786 | 721; 786 |
| Voters, 20 | 850; 900 | 470; 520 | 786; 852 | 786; 852 |

A round is timed from when it is asked for or due, and a poll from when it was to begin. A poll that lacks a vote waits out its timeout. For polls the fault is the kill alone.

**At four polls a second the machine carries no more voters than of 0.6.0.** They keep it 60% busy, for 86%, but a start or a heal of all at once fills it at the same size. Overloaded nodes then skip polls. **The goal of 100 voters a core is missed, and that of 200 samplers is not shown.**

The samplers' limit [varies](capacity.md#samplers): other machines held 4,720 of 0.7.0 and 3,000 of 0.6.0, and both releases collapsed on a busy host. In such runs the judge also found **stale samples**, which we put down to [its own delays](late-rounds.md). With those mended it [finds none](judged-again.md) in collapsed runs of up to 630 daemons.

### A full core, as of 0.9.1

`bench/cmd/overload -rates 20,40,60,80,120,160 -span 15s -rest 11s` runs 27 daemons on one core, beside 3 attackers who are never short of CPU. Round trips are 20 to 300 ms, with 1% loss. Each row includes the load's sudden start. Nearly all other polls are refused as `overloaded`.

| Polls asked for, a second | With 15 votes: median of three runs (range) | Of those made, over 100 ms past the timeout | Longest poll |
|---|---|---|---|
| 540 | 540 | 0 | 0.75 s |
| 1,620 | 1,359 (1,167 to 1,384) | **1.7 to 4.1%** | 1.09 s |
| 3,240 | 1,184 (1,123 to 1,441) | **5.5 to 6.5%** | 1.17 s |
| 4,320 | 1,070 (912 to 1,317) | **6.6 to 8.5%** | 1.41 s |

At 3,240, over twice the best load, 86 to 96% as many polls were good as at the best, where 80% is wanted. Attackers had at most 0.6 points more of the votes than of the samples. Every daemon served every round of samples, and was well again 0.1 s after the load. A late poll [waits for the core](full-core.md#the-rest).

### Snowman, as of 0.9.1

[`bench/snowman`](../bench/README.md) runs the Snowman of AvalancheGo 1.15.0 on `Votes`: 15 votes of 20, in 20 polls in a row. It uses virtual time, with round trips of 25 to 310 ms, 0.5% loss and no rival blocks. The same engine also runs on a model of a known list of validators, and the goal is 1.05 times that.

| Time to finality | All answer | A tenth are silent | Just after a tenth die |
|---|---|---|---|
| All of 100 nodes poll (seed 640111): median; times the list's | 1.15 s; 1.02 | 1.26 s; 1.03 | 1.24 s; 1.01 |
| Their slowest 1%; the list's | 1.5; 1.4 s | 3.1; 3.1 s | 2.5; 3.0 s |
| 30 of 600 poll (seed 640117): times the list's median | **1.09** | **1.08** | 1.03 |

No vote was wrong, and no poll refused. A node reads its socket every 4 ms while such a poll is open, which [takes much more CPU](quorums.md#what-each-change-gains). Others read it every 31 ms, which slows the last row. **The goal is also missed** for a minute after a burst of losses, while nodes space their packets.

### The example chain, as of 0.9.1

In 224 simulations with two lying signers, [the example chain](../examples/chain) never forked, and went on within 91 s of each fault: `go -C examples/chain test ./finality -seeds 2 -timeout 1h -v`. Where silent daemons are sampled, each poll waits out its timeout, and a block can take **over the goal of 4 s**.

### Lasting neighbours, as of 0.9.1

Eight nodes each kept 64 neighbours for 8 simulated hours, under the attackers of `liars`, among 50,000 scripted nodes with churn and splits. The goal is within a point of 10%, with no drift. `go test ./lab/sim -v -timeout 0 -run NeighboursStay -stage.nodes 50000 -stage.runs 8 -stage.hours 8 -stage.seed 640120`.

| Hostile | Hours 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | All |
|---|---|---|---|---|---|
| Neighbours (± 0.9; all ± 0.5) | 10.8% | 11.1% | 9.6% | 9.5% | 10.3% |
| Samples that are kept until they leave | 24% | 48% | 62% | 71% | 51% |

Attackers who trade their other prefixes for fresh ones each hour got **13%** of one node's neighbours, and each 10 minutes **29%** (± 1): `go test ./internal/node/protocol/core -v -run NewSeedsBound -neighbours.hours 24 -neighbours.seed 640114 -neighbours.period 1h`.

### Gossip, as of 0.9.1

45 honest hosts spread blocks of 2 KiB by gossipsub 0.20.0, in virtual time, with round trips of 20 to 300 ms. 100 attackers in a tenth of the prefixes dial every host, and forward nothing. Each cell is for a prefix to each host, and then with 30 hosts in three: `go -C libp2p test ./gossip -v -run Attackers -full -seed 640112`.

| | Slowest 1% of blocks, ms | Attackers in the mesh | Hosts ever without an honest mesh peer |
|---|---|---|---|
| `gossip.New`, no attack | 183; 352 | | 0; 0 |
| `gossip.New` | 199; 322 | 12; 13% | 0; 0 |
| Plain gossipsub that dials the same neighbours | 2,759; 4,171 | 80; 81% | 39; 39 |

Without an attack, plain gossipsub is quicker to reach a host that must fetch. [Under bursts and on thin links](gossip-fetches.md#results) it loses more.

### go-ethereum, as of 0.9.1

45 honest servers, each replaced after 200 s on average, ran beside 180 Sybils in a tenth of the prefixes. 50 of those dialled every honest server. The table has the hostile share of other servers' outbound connections after 15 minutes, over four runs. `go -C geth test -v -timeout 30m -run AttackersWhoStay -attack 15m` says which network namespace it needs.

| Source of peers | Servers | With `geth.Gate` on the honest | Without (`-ungated`, one run) |
|---|---|---|---|
| `geth.Follow` | 400 | **11.0%** ± 0.6 | 100% |
| discv5 | 80 | 76% | 100% |

### Signed files, as of 0.9.1

Among 1,000 simulated nodes, flooded by attackers who withhold files and lie about serials, each of three files reached all within 14.7 s. A halted network served again within 13.7 s: `go test ./lab/sim -v -run ASignedFile -file-nodes 1000 -file-seed 640115`.

### Census, as of 0.9.1

Among 500 simulated nodes, every census signalled a growth of a tenth within 99 s, and a holder of over 5% within 79 s: `go test ./internal/node/report/census -v -run AnArrival -nodes 500 -seed 640113`.

# Hash chains in place of a sampler's kept keys

A sampler no longer agrees keys. Its first handshake with a host has the end of a hash chain signed, and the next eight each show a link. **Where nodes live for a day that takes a tenth off a flooded sample beside kept keys, and a fifth beside signatures alone.** It also gains where nodes live for half an hour, and no trickle of offers makes a sampler dearer any more. Voters need a secret for their votes, and [keep keys](kept-keys.md) as before. [The protocol](../docs/protocol.md#chains) has the packets.

## Problem

A flooded sample took 0.97 of 0.8.2's time for a day, and 1.06 at a churn of 3% a minute, where 0.80 and 0.95 are required. Thirty offers of a share a second made it 1.31.

By `perf`, public keys were still 18% of a sampler with kept keys: 7 for its callers' agreements, 2.6 for its own, 7 for checking and 1 for signing. Two thirds of its callers' agreements were the attackers'. At the churn it agreed none, and checking was 22%.

The root is that an agreement is dearer than the signature that it replaces. So a node had to guess whether it would meet a host again, from its age and a vote on its peers' ages, and to ration what callers could make it spend. Callers are anonymous, so no ration tells the honest ones apart.

## The options

`bench/cmd/steady`, with three or four daemons of each build side by side on one core of a busy machine. Each column is one run, and equal builds can differ by 0.03. The chains had 16 links.

| Share of 0.8.2, a flooded sample | For a day | At the churn | Again, all at 25 minutes |
|---|---|---|---|
| Kept keys (fe5d76aa) | 0.90 | As the next | |
| **The plain design:** samplers only sign and check | 1.03 | 1.02 | 1.07 |
| **Chains** (568da7ab) | **0.81** | 1.00 | 0.98 |
| Handshakes that were short: kept keys; chains | 74%; 78% | None; 46% | None; 52% |

In the first column 0.8.2 and the plain design were 20 minutes old, and 0.8.2 then pings more. That flatters the others by about 0.025.

These were not built.

- **A budget in which an agreement replaces a signature.** A responder's signature serves 16 challenges, so there is next to nothing to replace. It could spend what its own short handshakes save. But 30 offers a second then take it all, the honest callers get no keys, and the node ends as the plain design.
- **A ration for each prefix.** The attackers' 1,200 prefixes get two agreements a second at one in ten minutes, as they did. At one an hour, no crowd of over 24 hosts is served, and crowds hold most nodes.
- **A secret that a signed Answer hands over in the clear.** Anyone on the path could then answer for the peer.
- **One chain for all callers, by the clock.** Its freshness would rest on the peer's clock, and not on our challenge.

**No library agrees faster.** In a hot loop on this machine, in µs:

| X25519 | CIRCL, as we use it | The standard library | voi's Edwards points with AVX2, and their conversions | CIRCL's FourQ |
|---|---|---|---|---|
| | 53, and 12 to convert an ID | 87 | 63 | 62 |

A signature takes 23 to make. It takes 60 to check alone, 49 among four, and 39 among 16.

## The design

It is the entity recognition of Lucks, Zenner, Weimerskirch and Westhoff, with a signature where that trusts the first meeting. Each end has a chain, and each shows its next link only for the other's. The responder works its chain out from the challenger's and its own seed, so it keeps nothing.

- **The challenger's link 0 is its nonce,** so the signature binds it, and the Challenge needs no new field.
- **The responder's chain follows from what it says of itself:** its address, its service, NotServing and Standby. A link can't cover a message, but another statement gives another chain, and the challenger then starts again. Wanted, Warning and the two flags of files change too often for that, and are not proved. Only someone on the path could change them, who could as well answer with a key of its own.
- **A chain takes the room of a secret,** in the same table: the number of the latest link, a salt for the challenger's chain, and a keyed hash of the anchor and the statement.
- **Eight links.** A meeting costs each end as many hashes as the chain is long, at 180 ns when cold. Sixteen were 3.8% of a sampler at the churn, where few are used up. By arithmetic eight and twelve cost the same for a day.
- **A node starts 64 chains a second.** One costs it about 3 µs, of which half is that only eight then share a signature.

The flag Old, the vote on ages and the samplers' allowance went. Voters now offer shares from their first view. Before, such a seat was signed, agreed by its first query, and agreed again, just when all begin to poll: 126 voters on two cores were all slow, and now none is.

### What is weaker than a signature

- **A snapshot of memory repeats links,** where a nonce would be drawn afresh. Someone who has recorded the node since the snapshot, and is on the path, could then answer for a peer that has gone. So chains end at a freeze, and at any pause of over 10 s. If it is restored sooner, each link of those seconds can be replayed once, however late. A shorter limit would cost the nodes of a full host their chains, when they need them most.
- **A link has 120 bits,** and is hashed with the peer's address. A search against all of one peer's 50,000 callers takes 2^104 hashes.
- Whoever reads a challenger's memory can ask a peer for the links that are left, and use them after it has gone.

## Two mistakes

**An anchor was first just the leaf's sibling in the tree,** which any release would have verified. The second reader saw that a neighbour's leaf could then pass for one. An attacker chooses both that leaf and its own chain, so 2^64 hashes would have made them meet, once for all challengers. The anchor is now hashed into the leaf, which nobody can work out without asking.

**The flag 0x01 then said that there was an anchor.** We had taken it for free, since Old had used it. But a voter of 0.8 sets it, so for 23 minutes the branch could not verify those. The benchmark's peers and the second node set no such flag, and we had not run the tests of two releases. The length byte says it now, and a test tries all 256 flags.

## The flood itself

Reading the lab's flood, hearing it and replying to it were 31% of a sampler. These ran side by side, at an age of 40 minutes.

| Share of 0.8.2 | The lab's flood | An attacker who adapts |
|---|---|---|
| **Chains** | **0.89** | |
| And a cookie serves one announcement (4c4112ee, reverted) | 0.86 | 0.87, from eight times the addresses |
| And a socket filter drops unasked lists and pushes (e825e163, reverted) | 0.74 | 0.84, by setting one byte |

**The socket filter lost, though it gains most.** It let a list pass if its nonce had our tag, and a push if its cookie came with Wanted. Classic BPF keeps no state, so whatever it lets pass once can be sent again without end. A secret tag would cost attackers one request. So its gain is only against attackers who have not read the protocol, and it would have made `status` count a flood wrongly.

**The limit on announcements was landed (d9aeb87f), and then lost for the same reason.** An honest host pushes only when it is Wanted, so a table of 2,048 cookies dropped the others' repeats, before any look-up in the memory. But attackers can fetch more cookies, or announce by pulls, and both cost a node more than pushes ever did.

It also blunted our own judges, whose attackers do not adapt. In `neighbours`, with 400 nodes, the worst node had 11.2% attackers on three seeds, for 11.3 to 11.5. Honest neighbours got 1.5 to 2.0 of their due, for 1.4 to 1.8. And three tests of standby failed, whose honest callers push unasked. Hearing 20 repeats a second mended two of them.

**So no rule about the lab's mix makes a node cheaper for an attacker who chooses.** The flood of challenges is the row that tells.

An invitation that a node remembers would stop every unasked push. But a flood of challenges could push honest hosts' invitations out of the table, which would be a new attack on crowds.

## Where it ended

**A flooded sample misses its must for a day, and the flood of challenges misses it at the churn.** [Later runs](#on-an-idle-machine) have the final figures. At first the other rows passed side by side, and missed in alternating runs. Those were three of `bench/costs` in a fresh machine, at bc7c8417, which still [took dead hosts for a policer](cheaper-votes.md). Their host drifted by a tenth, so the script can now run both releases on one core at once. Each such figure is one run on a busy machine, at a fresh seed.

| µs, run by run | 0.8.2 | bc7c8417 | Medians' share | Side by side, later | Must |
|---|---|---|---|---|---|
| `flood-day` | 37.4, 33.1, 34.5 | 29.4, 33.1, 31.7 | 0.92 | 0.84 | 0.80 |
| `flood-churn` | 44.6, 41.7, 39.4 | 39.0, 43.2, 42.8 | 1.03 | 0.83; 0.90 | 0.95 |
| `challenges-day` | 61.2, 58.8, 58.3 | 52.9, 58.1, 57.6 | 0.98 | 0.90 | 0.95 |
| `challenges-churn` | 68.5, 67.0, 65.6 | 66.1, 71.1, 71.0 | 1.06 | 0.99; 0.96 | 0.95 |
| `shares-day` | 61.8, 59.4, 57.9 | 58.5, 63.3, 61.9 | 1.04 | 0.99 | 1 |
| `trickle-day` | 29.5, 27.8, 27.5 | 24.1, 25.9, 25.3 | 0.91 | | 1 |
| `calm-day` | 25.2, 23.1, 23.5 | 18.6, 20.1, 19.0 | 0.81 | | |
| `vote-day` | 108.6, 98.7, 102.9 | 75.2, 85.6, 83.4 | 0.81 | | 0.70 |
| `vote-churn` | 113.7, 108.9, 106.8 | 92.1, 99.4, 101.9 | 0.91 | | 0.80 |
| `vote20-day` | 53.3, 49.5, 52.3 | 40.0, 45.0, 44.6 | 0.85 | | 0.85 |

At an age of an hour, side by side at ea020e12, a flooded sample took 0.86 through the library, 0.87 through JSON and 0.88 through gRPC. Among 24 prefixes it took 1.05 and 0.95. There only 47% of the handshakes are short, for 0.8.2's 81%, since contests' winners have no place in the memory. That daemon also had 8 to 12 more thread switches a second, which we did not trace. In `versus`, in turn, a sample took 15.3 µs for 0.8.2's 19.3. discv5 was not run again.

### What stands in the way

By `perf`, in percent of each build's own time, with 0.8.2 first. The first column's build still had the limit on announcements, which took 3 off its requests.

| | The lab's flood, for a day | At the churn | Challenges, at the churn | What sets it |
|---|---|---|---|---|
| Checking signatures | 22; 9 | 20; 14 | 15; 10 | Attackers, contests, first meetings, and every ninth |
| Signing | 3; 2 | 3; 3 | 10; 11 | An Answer that 0.8.2 can read has room for 16 leaves |
| Chains and their table | 0; 4 | 0; 4 | 0; 3 | 16 hashes a meeting, and three cold lines |
| The kernel reads | 14; 17 | 13; 15 | 9; 9 | 355 packets a second, whose buffers another core has written |
| The kernel sends | 15; 17 | 16; 16 | 29; 29 | A reply to each request |
| Handling requests | 11; 8 | 11; 10 | 12; 12 | Cold look-ups |
| Draws, lists, dealing and the loop | 22; 25 | 23; 23 | 16; 16 | The same. No function of ours has over 2% |
| The API, and sleeping | 8; 9 | 10; 9 | 6; 5 | |
| The collector, saves and the log | 6; 8 | 5; 7 | 4; 5 | Three fifths of the garbage are the verifier's tables |

Under a flood of challenges, the kernel and the signatures are half of the time, and the attacker chooses them. Free checking would take that row only to 0.89. For a day it would take the lab's flood to 0.77, and a tenth of the draws are attackers, who can always have theirs checked.

**A voter at the churn** makes an agreement for half of its seats, which is 18 µs a vote by arithmetic. No library is faster, and a chain hands over no secret. A key for both directions would spare a seventh of them, but a stolen ID would then let the thief be everyone.

**Memory** is 1.07 to 1.10 of 0.8.2's, where the goal is 1. The table is 1.2 MiB of that. gRPC's reflection keeps 0.35 MiB alive, and so takes 0.55. Its library does that work as the program starts, so only a reflection service of our own could put it off.

Not tried: chains for contests' winners, which would mend small networks; and the ID in a link's Answer, which would take a sampler's entry from 56 bytes to 24.

## On an idle machine

**In [the last runs](#without-the-longer-allowance), side by side, a vote takes 0.69 of 0.8.2's time for a day, where 0.70 is allowed, and misses at the churn, at 0.82 for 0.80. The median poll meets its must, and so do a voter's bytes and memory for a day. A flooded sample misses for a day, at 0.83 for 0.80. A flood of offers misses by 0.02, and one of challenges at the churn missed by 0.01 in turn.** No goal is met.

The runs before those had the longer allowance. With it a vote met its three musts, but among 24 prefixes the median poll was 26 ms slower, where 10 are allowed.

9d205b9b and draft 27, which has the code of 0.9.1, took three turns each on 32 cores of an AMD EPYC, with `SEED` from 917301 to 917303. In each turn `bench/costs` ran seven rows of one release on 14 cores. On the other 18 it ran nine rows with `BESIDE`: the musts in our turns, and the ways in in the others. The cores waited for their host for 405, 2 and 9 s in 0.8.2's turns, and 2, 314 and 44 s in ours, of about 8,700. No run was left out or repeated.

| µs, run by run | 0.8.2 | draft 27 | Medians' share | Side by side | Must |
|---|---|---|---|---|---|
| `vote-day` | 110.2, 105.7, 106.1 | 75.5, 70.3, 72.1 | 0.68 | 0.67, 0.68, 0.67 | 0.70 |
| `vote-churn` | 126.8, 117.8, 122.3 | 101.6, 93.3, 90.5 | 0.76 | 0.79, 0.79, 0.78 | 0.80 |
| `vote20-day` | 55.9, 56.5, 52.2 | 45.6, 39.7, 41.2 | 0.74 | 0.76, 0.75, 0.75 | 0.85 |
| `flood-day` | 38.3, 37.9, 37.3 | 33.3, 32.1, 32.8 | **0.87** | **0.88, 0.87, 0.85** | 0.80 |
| `flood-churn` | 48.1, 44.8, 43.3 | 41.5, 42.6, 40.9 | 0.93 | 0.91, 0.89, 0.90 | 0.95 |
| `challenges-day` | 61.6, 60.0, 63.2 | 58.0, 58.2, 58.4 | 0.94 | 0.90, 0.90, 0.90 | 0.95 |
| `challenges-churn` | 76.8, 71.7, 72.2 | 70.0, 69.1, 66.0 | **0.96** | 0.92, 0.90, 0.92 | 0.95 |
| `shares-day`, side by side | 63.2, 61.2, 63.4 | 61.2, 59.6, 61.5 | | **0.97, 0.97, 0.97** | 0.95 |
| `calm-day`, side by side | 26.1, 24.6, 24.2 | 19.8, 18.5, 18.3 | | 0.76, 0.75, 0.76 | |
| A voter's GB a month | 137, 138, 138 | 108, 108, 108 | 0.78 | 0.79, 0.79, 0.78 | 0.85 |
| Its own MiB | 9.1, 8.9, 8.8 | 9.8, 9.9, 9.7 | 1.10 | 1.10, 1.08, 1.08 | 1.2 |
| The same at an age of 10 hours, side by side | 8.5, 8.8, 8.7 | 9.4, 9.8, 9.5 | | 1.11, 1.11, 1.09 | 1.2 |

The musts are stated for alternating runs, so `challenges-churn` counts as missed. But the two methods differ by up to 0.04, and side by side is the steadier: its runs are within 0.03 of each other, where single pairs of turns are up to 0.11 apart. So that row and `challenges-day` are both on the line.

| Side by side, for a day | A vote: µs; shares | A flooded sample: µs; shares | A voter's own MiB: ours; 0.8.2's |
|---|---|---|---|
| The Go client | 71; 0.67, 0.68, 0.67 | 33; 0.88, 0.87, 0.85 | 9.7; 8.8 |
| The library | 64; 0.63, 0.64, 0.64 | 37; 0.85, 0.85, 0.87 | 7.9; 6.5 |
| JSON | 87; 0.71, 0.72, 0.69 | 41; 0.88, 0.87, 0.86 | 9.6; 9.1 |
| gRPC | 84; 0.71, 0.69, 0.68 | 40; 0.90, 0.88, 0.86 | 9.8; 9.2 |
| The Go client, among 24 prefixes | 91; 0.85, 0.87, 0.85 | 66; 0.98, 0.98, 0.98 | 8.2; 8.9 |
| The library, among 24 | 70; 0.87, 0.83, 0.88 | 64; 0.94, 1.00, 0.96 | 6.5; 6.5 |
| JSON, among 24 | 87; 0.90, 0.88, 0.90 | 65; 0.93, 0.93, 1.00 | 8.3; 9.1 |
| gRPC, among 24 | 91; 0.87, 0.86, 0.88 | 65; 0.96, 0.94, 0.96 | 8.4; 9.2 |

The last three rows are of draft 12, on another machine, with seeds 917501 to 917503. Their median polls took 392 to 394 ms, and 0.8.2's 333 to 390.

Among 12,000 prefixes the library's process has 1.22 of its old memory. The table of keys is the same 1.2 MiB there, and the rest is smaller.

| The median poll, ms | 0.8.2 | draft 27 | The mean poll: 0.8.2; ours |
|---|---|---|---|
| A day, in turn | 336, 336, 334 | 345, 345, 340 | 405; 415 |
| Side by side | 338, 337, 338 | 341, 342, 345 | 408; 415 |
| The churn, in turn | 377, 375, 375 | 351, 348, 342 | 416; 413 |
| Side by side | 376, 375, 376 | 353, 376, 375 | 415; 415 |
| 20 rounds a second, in turn | 467, 456, 455 | 454, 455, 455 | 466; 463 |
| The library, side by side | 334, 333, 333 | 339, 340, 340 | 406; 414 |
| JSON | 340, 336, 346 | 342, **348**, 341 | 405; 415 |
| gRPC | 340, 348, 340 | 343, 347, 343 | 407; 416 |
| Among 24 prefixes | 376, 368, 367 | **397, 394, 394** | 417; 429 |

Two more runs among 24 prefixes had three builds on one core, with 480 polls each, on a busy machine. The median poll took 376 and 376 ms in 0.8.2, 398 and 352 now, and 371 and 378 with [the longer allowance](cheaper-votes.md) taken out. So few peers make the times lumpy, and the median jumps. The allowance saves 5% of a vote's CPU there, and we kept it at first. It was [taken out](#without-the-longer-allowance) later.

Each build got at least 99.9% of its votes.

### The misses

**A flooded sample for a day** had these designs. Each figure is a share of 0.8.2, from the run that is linked.

| Built | Share | Fate |
|---|---|---|
| [Signatures alone](#the-options), on the cheaper loop | 1.03 | Lost |
| [Kept keys](kept-keys.md#figures) | 0.89 to 0.90; 0.97 in turn | Kept for voters only |
| [Chains](#the-design) | 0.81 to 0.89; 0.87 in turn | Chosen |
| And [a cookie for each announcement](#the-flood-itself) (4c4112ee) | 0.86, for 0.89 | Reverted, since attackers adapt |
| And a socket filter (e825e163) | 0.74, but 0.84 once attackers set one byte | Reverted for the same reason |

Without the flood a sample takes 0.76. The flood adds 13 µs to 0.8.2 and 14 to us, so none of its cost has gone, and it is over two fifths of ours. By [the profile](#what-stands-in-the-way) the kernel's reading and sending are a third of the time. Checking signatures is 9%, and even free checking would only just meet the must.

**Floods of challenges** at the churn had signatures alone, since [a young sampler kept no keys](modelled-population.md#the-comparison) (1.05), and then chains (0.96). With offers they had kept keys (1.00), and then chains (0.97). That is two designs for each, and not three. A larger tree and a quota were [only weighed](kept-keys.md#the-limit). Every challenge must be read, signed for and answered: the kernel has 38% of the time and signing 11%, as in 0.8.2. We did not profile the row with offers. There only eight answers share a signature, and 47% of the node's own handshakes are short, for 77%.

**The median poll among 24 prefixes** has the figures that [five wake-ups](cheaper-votes.md#five-wake-ups-again) give on the far side of the cliff: 392 ms, for 373 with six. The same 19 ms had been seen among 24 when that change was [first reverted](cheaper-loop.md#five-wake-ups), and when it came back only the churn was measured again. The mean poll is 12 ms slower there.

So we built draft 12 with six wake-ups, by setting `mostAllowance` to 9.5 ms, and ran it side by side with each release, on those three seeds. It was not committed.

| | Six wake-ups' share of the CPU | Their median poll, ms | The other's | The mean poll: six; the other |
|---|---|---|---|---|
| Beside five, among 24 | 1.06, 1.06, 1.11 | 337, 375, 367 | 343, 394, 393 | 415; 424 |
| Beside five, `vote-day` | 1.07, 1.05, 1.08 | 339, 336, 335 | 346, 346, 343 | 405; 415 |
| Beside 0.8.2, among 24 | 0.91, 0.94, 0.92 | 338, 373, 366 | 338, 375, 340 | 411; 415 |

**So the longer allowance is the cause, and the two musts pull against each other.** With six, the mean poll is no slower than 0.8.2's, and the median is slower only when a run falls on the other side of the cliff. But `vote-day` would then take 0.71 to 0.73, where 0.70 is allowed.

### Without the longer allowance

draft 28 took the longer allowance out (316d590b, d5eb9440), so a voter wakes six times for each poll again. **No median poll is now over 8 ms slower than 0.8.2's in the same run. The price is that a vote misses at the churn, at 0.82 for 0.80, and is on the line for a day, at 0.69 for 0.70.**

Six runs of `BESIDE=CHECKOUT DURATION=60s bench/costs` with these twelve rows had 9d205b9b and draft 28 side by side, on 32 idle cores of an AMD EPYC. `SEED` was 939784, 948604, 939326, 953471, 933365 and 942725. The cores waited for their host for at most 4 s a run. No run was left out or repeated.

| | draft 28, µs | 0.8.2, µs | Shares | Their median | Must |
|---|---|---|---|---|---|
| `vote-day` | 72.1, 69.1, 65.7, 72.1, 67.0, 70.7 | 104.7, 100.7, 95.4, 102.2, 95.8, 100.7 | 0.688, 0.686, 0.689, **0.706**, 0.699, **0.703** | 0.69 | 0.70 |
| `vote-churn` | 93.6, 90.9, 91.7, 88.4, 93.3, 88.6 | 113.4, 112.9, 111.5, 107.3, 115.0, 106.7 | **0.825, 0.805, 0.823, 0.824, 0.812, 0.830** | **0.82** | 0.80 |
| `vote20-day` | 40.1, 38.0, 37.1, 39.8, 37.8, 37.1 | 54.6, 48.8, 49.8, 52.5, 49.8, 49.9 | 0.735, 0.778, 0.746, 0.758, 0.758, 0.744 | 0.75 | 0.85 |
| `vote-library` | 61.5, 60.6, 56.3, 60.0, 61.4, 62.0 | 95.5, 91.3, 84.3, 87.9, 89.7, 89.7 | 0.644, 0.664, 0.667, 0.683, 0.685, 0.691 | 0.68 | |
| `vote-json` | 81.3, 75.7, 74.5, 77.8, 77.2, 78.9 | 116.1, 107.9, 106.0, 105.4, 108.8, 109.8 | 0.700, 0.701, 0.703, 0.738, 0.709, 0.719 | 0.71 | |
| `vote-grpc` | 80.2, 85.2, 76.8, 77.1, 80.1, 78.5 | 111.6, 119.3, 108.0, 108.5, 112.5, 108.4 | 0.719, 0.714, 0.712, 0.711, 0.713, 0.724 | 0.71 | |
| `vote-24` | 90.3, 88.6, 84.0, 84.1, 86.8, 81.6 | 99.2, 98.5, 94.4, 94.3, 96.7, 90.8 | 0.910, 0.899, 0.889, 0.892, 0.898, 0.899 | 0.90 | |
| `flood-day` | 30.4, 30.4, 29.4, 27.5, 28.6, 29.1 | 36.6, 36.5, 35.9, 32.0, 35.4, 34.9 | **0.830, 0.831, 0.818, 0.860, 0.807, 0.836** | **0.83** | 0.80 |
| `flood-churn` | 39.9, 43.5, 37.7, 36.9, 39.6, 38.4 | 45.1, 45.6, 42.3, 41.4, 44.0, 41.1 | 0.886, **0.954**, 0.893, 0.891, 0.900, 0.934 | 0.90 | 0.95 |
| `challenges-day` | 51.7, 55.4, 52.1, 49.1, 54.0, 52.1 | 57.3, 61.1, 58.7, 55.3, 61.0, 58.0 | 0.902, 0.906, 0.886, 0.889, 0.884, 0.897 | 0.89 | 0.95 |
| `challenges-churn` | 67.5, 68.5, 64.5, 62.4, 68.8, 62.7 | 71.8, 71.5, 69.6, 67.3, 73.0, 68.9 | 0.940, **0.959**, 0.927, 0.926, 0.943, 0.911 | 0.93 | 0.95 |
| `shares-day` | 57.8, 60.1, 54.3, 56.9, 56.4, 56.5 | 59.6, 60.3, 56.7, 60.3, 57.5, 58.3 | **0.970, 0.996, 0.958**, 0.943, **0.980, 0.970** | **0.97** | 0.95 |

The musts are stated for alternating runs, and we made none of this build. So the 0.96 that `challenges-churn` had in turn still counts as a miss: side by side it passed then too. `flood-day` fell from 0.87 to 0.83, and we did not look for the cause. These runs are half as long, and the code has other changes since 0.9.1. For the same reasons the allowance's own gain is better read from the table before this one.

| The median poll, ms | draft 28 | 0.8.2 | The mean poll: ours; 0.8.2's |
|---|---|---|---|
| `vote-day` | 343, 336, 336, 339, 336, 334 | 341, 336, 334, 335, 336, 336 | 403; 407 |
| `vote-churn` | 357, 366, 375, 375, 375, 375 | 353, 375, 376, 375, 375, 375 | 412; 412 |
| `vote20-day` | 456, 455, 453, 457, 456, 461 | 484, 455, 454, 458, 483, 462 | 464; 468 |
| `vote-library` | 332, 332, 333, 333, 332, 332 | 333, 333, 332, 333, 333, 333 | 406; 403 |
| `vote-json` | 335, 338, 338, 337, 335, 345 | 343, 337, 340, 339, 338, 339 | 406; 407 |
| `vote-grpc` | 337, 338, 337, 336, 335, 341 | 359, 369, 338, 335, 336, 341 | 410; 404 |
| `vote-24` | 367, 375, 375, 375, 375, 370 | 367, 375, 367, 375, 375, 370 | 416; 419 |

| A voter, over the six runs | GB a month: ours; 0.8.2's | Its own MiB: ours; 0.8.2's |
|---|---|---|
| `vote-day` | 108–109; 137–138 | 9.2–9.6; 8.7–9.0 |
| `vote-churn` | 127–134; 146–153 | 9.3–9.5; 8.8–9.3 |
| `vote20-day` | 436–437; 495–497 | 10.0–10.1; 9.4–9.9 |
| `vote-library` | 107–108; 136–138 | 7.7–7.9; 6.2–6.5 |
| `vote-24` | 110–111; 146–148 | 8.0–8.3; 8.6–9.2 |

For a day that is 0.79 of the bytes and 1.05 of the memory, where 0.85 and 1.2 are allowed. At the churn and at 20 rounds the bytes are 0.88, and the library's process has 1.21 of its old memory. Each build got at least 99.96% of its votes.

## What each pace costs

`steady -use vote -flood 0 -life 24h -age 2h -daemons 1 -duration 45s -rounds R` at draft 4, which has the longer allowance, on idle cores, with seeds 917421 to 917426. Replies have 200 bytes, and a voter that is alone in its prefix adds `-challenges 85`. Each gave all its votes, and got over 99.9%. 0.8.2 was not run.

| Rounds a second | Voter | Percent of a core, run by run | KB a second: in; out | GB a month, with headers |
|---|---|---|---|---|
| 4 | Mean | 0.66, 0.64, 0.62, 0.62, 0.66, 0.63 | 29; 29 | 179 |
| | Lone | 1.03, 1.01, 1.00, 1.02, 0.97, 1.03 | 54; 92 | 460 |
| 20 | Mean | 1.88, 1.76, 1.82, 1.82, 1.77, 1.81 | 127; 126 | 783 |
| | Lone | 3.62, 3.45, 3.90, 3.72, 3.38, 3.54 | 233; 428 | 2,040 |

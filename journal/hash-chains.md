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

**A flooded sample misses its must for a day, and the flood of challenges misses it at the churn.** The other rows pass side by side, and miss in alternating runs. Those were three of `bench/costs` in a fresh machine, at bc7c8417, which still [took dead hosts for a policer](cheaper-votes.md). Their host drifted by a tenth, so the script can now run both releases on one core at once. Each such figure is one run on a busy machine, at a fresh seed.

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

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

# Kept keys, and short handshakes

A node keeps a secret for each host of its memory, and later handshakes take 114 bytes for 364, and no public-key work. **By itself that takes a fifth off a vote and a tenth off a flooded sample where nodes live for a day.** At a churn of 3% a minute it takes a tenth off a vote, and samplers agree no keys.

**Only voters keep keys now.** Samplers use [hash chains](hash-chains.md), and what this says of them is past.

It supersedes the table of [keys-with-seats.md](keys-with-seats.md), and the boxed answers of [shared-signatures.md](shared-signatures.md). [The protocol](../docs/protocol.md#kept-keys) has the packets, and [kept-keys-review.md](kept-keys-review.md) a second reading.

## Problem

By `perf`, public keys were 30 of a vote's 112 µs and 11 of a flooded sample's 37. Handshakes were 45 of a voter's 134 GB a month. Kept keys had been rejected three times, always at a churn of 3% a minute, where 42% of the draws meet a known host. Real nodes live for days, and then 87% do. A prototype with forced hits took a voter to 0.69–0.74 and a sampler to 0.74–0.75, with 17 MiB.

## The choices

Only the chosen column was built, unless a commit is named. The others' figures are arithmetic.

### Tickets, or keys of pairs

| | **Tickets** | A key for both directions |
|---|---|---|
| Hits at 3% a minute; for a day | 42%; 87% | About 50%; 88% |
| The responder keeps | Nothing | A key for each caller, which anyone can ask for |
| Its restart loses | Nothing | All |
| A stolen ID lets the thief be | That node | Also everyone else, to that node, for good |

Pairs would gain about 0.03 of a vote at that churn, and nothing for a day.

### What an entry holds

0.8's session is a key of 32 bytes and a ticket of 16. With the ID that makes 88 bytes a host, and 2.1 MiB.

- **The secret has 16 bytes.** X25519 is no stronger. SipHash, with 128 bits of output, makes the tag and the key for votes from it. So votes needed a new kind of query. Changing the keys of the old tickets in its place would have lost a vote of each seat at an upgrade.
- **The ticket is a hash of the share,** so all the keys of half a minute have the same one. An entry names that batch in two bytes, which also give its expiry. A ticket that the caller simply chose would let anyone who saw it ask for its secret.
- **The ID stays in the table.** In the Answer it would make an entry 24 bytes and a handshake 162. That is 0.75 MiB less and 0.034 of a voter's bytes more, which is all the margin to 0.85. Half of it in each place would give 40 and 130. But the peer knows the secret, so it could tag any other half, and that needs one more keyed hash to stop.

An entry so has 56 bytes. The table is mapped outside the heap, is filled from its start, and is indexed by the memory's cells. A host has an entry only while it has a place in the memory, so the bound on attackers is the memory's, and needs no rule of eviction. The simulator has no real keys, and so no table.

**A share lasts 30 s,** for 1 s before. Ten minutes would have made the batch one byte. But whoever steals a share's secret can claim any ID at addresses of its own, and keep it for a day.

**No keys on disk.** They would spare a restarted node about an hour at 0.8's cost, which is under 1% of a day's time. For that they would need a stored format, and the disk would hold what fools the node.

### When a sampler agrees

A voter needs an agreement for each seat anyway. For a sampler both ends of one cost about 130 µs with cold caches, a signed handshake in a batch 52, and a short one 5. So it pays only if the two meet twice more. In a hot loop, with each signature alone, the three take 73–92, 91–103 and 1.9–2.5 µs (`BenchmarkHandshake`).

| Rule | A flooded sample at 3% a minute |
|---|---|
| Each end goes by its own age (866b5552) | 11% of the handshakes were agreements, for 8% hits, in the older nodes. All took 1.04 of 0.8.2 |
| **Each Answer also states its sender's age, and two thirds must be old** | No agreements. 1.02, as without keys |

We had guessed that a node's own age would do. But lifetimes have no memory: at that churn 37% of the nodes pass half an hour, and have as little left as any. The share of old peers tells the regimes apart, at 37% and 98%, and a tenth of liars moves neither past two thirds. The share of dead hosts would do that too, but attackers who name dead hosts would always switch keys off.

The own age stays in the rule, so that a run of under half an hour is never dearer than before. That costs about 5% of a day's hits.

Age is counted in challenges sent, against the number of prefixes. So the same rule serves small networks, where keys come after the first view. That replaced a map of pairs, "met again within 20 s" and "polled in the last second".

### How many offers a responder takes

0.8 took none while it got over 100 a second. But in a network that draws 30 a second, a newcomer that is alone in its prefix gets 120 honest offers, and would never give the keys that end them. Now each offer costs a toll, taken or not. So agreements taper off: a voter's from 100 a second to none at 200 offers, and a sampler's from 8 to none at 256.

### Attackers with fresh keys

A host that proves another ID than the kept one bars its prefix from new entries for up to a day. A sampler then offers it nothing, and a voter agrees for the seat alone, as 0.8 did. At first each such host kept an empty entry of its own (866b5552), which was 0.2 MiB more.

What they can still cost a sampler:

- **Callers with shares.** Two a second are 5% of its time, by `perf`, and are in every figure here. A trickle of 30 buys seven. 0.8 signed up to 100 challenges a second alone for a caller that asked so, which is gone.
- **A host that keeps its ID and ignores short challenges** gets an agreement for a signature. That is 2 to 3%, by arithmetic.

A ration of agreements for each prefix would end most of the first. But a first Challenge has no cookie, so forged sources would evade it, and the great crowds would get few keys. We did not build it.

## Figures

`bench/cmd/steady`, with [a modelled population](modelled-population.md) and two to four daemons of each build side by side on one core of a busy machine. Each is one run, and equal builds can differ by 0.03 there. The build without keys is the same commit with an empty table: its voters agree for each seat, and its samplers sign.

| Share of 0.8.2 | Without keys | With | By itself | Hits |
|---|---|---|---|---|
| A vote, for a day | 0.96 | 0.77; 0.78 and 0.77 at a fresh seed | **0.80** | 82–83% |
| Its bytes | 1.00 | 0.82 | **0.82** | |
| A vote, at 3% a minute | 0.96 | 0.87 | **0.90** | 47% |
| Its bytes | 1.01 | 0.91 | 0.90 | |
| A flooded sample, for a day | 0.99 | 0.89 | **0.90** | 75% |
| A flooded sample, at 3% a minute | | 1.02 | 1.00 | None |

The short packets are all of the gain in bytes. Their part of the time was not measured apart.

**The prototype had promised more.** Its hits were forced at 90%, it agreed no keys, its attackers offered none, and with 17 MiB it collected less often.

| Own memory, MiB | 0.8.2 | `GOGC=75` | **`GOGC=55`** |
|---|---|---|---|
| A voter of two hours | 8.9 | 10.4 | 9.8 |
| A sampler without keys | 8.8 | 8.8 | 8.3 |

After 48 hours a voter had 11.0 with `GOGC=75`, which is over 1.2 times 0.8.2's. So the collector gave back the room that it got when the last table went. In the same two runs the voter's time changed by 0.99 and the sampler's by 1.04. The collector is 2% of a sampler, so most of that is probably noise.

**A small network with crowds got dearer.** The winners of contests have no place in the memory, so they now sign, where 0.8.2 kept a key for any host among few prefixes. Among 24 under the lab's flood, 64% of the handshakes were by a kept key, for 86%, and a sample took 1.10. Without the flood it took 0.96. Spare entries for such guests would be an exception to the table's one rule. Nor would they mend that row, whose guests are attackers who change their keys.

## The limit

By `perf`, what is left of public keys:

| Share of the time | Agreements | Checking | Signing |
|---|---|---|---|
| A voter, for a day | 5% | | |
| A flooded sampler, for a day | 9.5%, of which 5 for hostile callers | 7.5% | 1% |
| A young one in a flood of challenges | | 13% | 10% |

So even free cryptography would leave the voter at 0.73 and the sampler at 0.73. The rest is packets, wake-ups, the loop and the API.

**A flood of challenges gains only what the node's own draws do,** about 0.07 by arithmetic. Sending and receiving are 36% of that time, and one signature already serves 16 challenges. A larger tree needs a longer Answer, which would amplify, and which 0.8.2 would not read. The flood comes with cookies from 1,200 prefixes at a challenge in 4 s each, so no quota tells it from honest callers.

**Bytes stay far from 0.65.** Votes are 0.59 of 0.8.2's by themselves. Eight bytes off each query or reply would be 0.024.

## A mistake

At first any Answer whose last byte was 255 was taken for a box, whether or not one had been offered. No real signature ends so, but one in 256 of the core tests' hashes does. Three tests then counted 1.5% more challenges. It looked like a reroll, but eight seeds of eight showed it.

## What went with it

A release works beside the one before, so these went: signed votes, Answers without the token and the Ping that checked them, challenges that are signed alone, the flag Votes, padding of ordinary Pulls, Pings without a target, and ranks without a rotation. What was called the token is now the nonce, and its hash the echo. The flag Attests stays, since 0.8.0 lacks it. So do offers of a file without a proof, which merged files need.

A node ignores 0.8's offers and signs, and 0.8 ignores the new ones. So during an upgrade a vote between the releases costs a signed handshake more. In the audit's trial `rolling`, 40 voters of 0.8.2 were upgraded one by one: none of 725,840 votes was wrong, and 99.99% arrived. A first run of it shared one core with a benchmark, and failed for lack of time. It also counted 11 votes as stale, each from a daemon that had been told to stop under 3 s before.

Those daemons were still of 0.8.2. The report lists eight of the votes, from six daemons. By the trace, each was the last reply that its daemon had confirmed, and within its term. The application's next `SetReply` was never confirmed. The judge ends a reply 250 ms after the signal is sent, and not when the process ends, which on that core took seconds. So the judge misdated the stop, and no replaced vote was given. We left the judge as it is: it errs only by blaming. A daemon does close its API before its node, so for that moment a `SetReply` fails while the earlier reply stands, as after any failed call.

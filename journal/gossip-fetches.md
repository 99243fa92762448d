# Gossip without a backlog

## The problem

Four bugs lost, delayed or repeated blocks: [bursts](bugs/gossip-burst-lost.md), [thin links](bugs/gossip-thin-downlink-falls-behind.md), [old blocks](bugs/gossip-rare-blocks-come-back.md) and [plain callers](bugs/plain-gossipsub-misses-messages.md). Release 0.8.2 met the first with a queue of 4,096, and a backlog of 236 lines that mirrored it and dropped frames beneath it. Three more bugs came of that. A review proposed to revert it and document the option for longer queues. A triage proposed to delete the package.

The aim: on the same links and options, as much is delivered as by plain gossipsub, as soon within a second, and nothing twice.

## The method

`load_test.go` runs one load on real QUIC in virtual time, once with this package and once with plain gossipsub that dials the same neighbours. For each host, by any time as many messages must have come as plain gossipsub had a second earlier. A *home* is a host that is nobody's neighbour. Gossipsub's choices have no seed, so figures are single runs or ranges.

## The rules, and what each gains

| Rule | Without it | With it |
|---|---|---|
| **An answer has one message to a frame, and no empty control part.** Gossipsub answers in one RPC, which overruns a receiver's 32 places for validation | A home fetched 35 of a burst of 200. A plain caller got 67% of 100 a second | 200. All, with eight announcements a second for ten |
| **A quarter of the neighbours stay outside the mesh, and callers' announcements are heeded.** Gossipsub announces nothing to a mesh, so nobody could fetch what a home's queue had dropped | Of a burst of 200 from a home with eight neighbours, 270 to 880 of 2,000 deliveries came | All |
| **A host asks one neighbour at a time,** for 750 ms each | The thin home's slowest message took 20 s | 4 to 19 s, by itself |
| **An announcement counts as "don't send me that"** | 4 to 19 s | 0.8 s |
| **Turns last 7.5 s while half of the neighbours are late** | After a stall of 2 s, a home on a half-full link never caught up, and lost 70 of 400 | It lost none |
| **A message is remembered for 20 minutes** | Plain gossipsub delivered 32 to 1,317 again beside one overloaded host | None |

## Results

Deliveries, and the slowest. The figures for 0.8.2 are of the first form of these loads, of which the thin ones were up to three times as long.

| Load | Now | Plain | 0.8.2 |
|---|---|---|---|
| 100 at once from each of 9 hosts | 7,200 of 7,200; 1.4 s | 6,581; 3.2 s | All; 1.8 s |
| 200 at once from a home | 1,800 of 1,800; 1.1 s | 1,781 to 1,800; 1.9 s | All; 0.7 s |
| 200 from home to home, with long queues | 400 of 400; 0.7 s | 400; 0.4 s | 305 |
| 100 KB each 1.5 s, to a home on 2 Mbit/s | All; 1.2 s | All; 10 to 13 s | All; 8 s |
| 16 KB five times a second, to a home on 1 Mbit/s | All; 0.5 to 0.8 s | Up to 3 lost; 35 s | 2 lost; 38 s |
| A home on 500 kbit/s stalls for 12 s | All; 18 to 23 s | 75 to 95 lost; 26 s | Not run |
| A slow author who is unnamed | All, none again | All, 141 again | All, 21 again |

## Where the aim is missed

**Across a link that is overloaded for minutes, "within a second" can't be shown, and does not hold from run to run.** QUIC starves some streams there, and gossipsub resets those after 30 s. Plain gossipsub differs from itself by as much as from this package:

| Five or six seeds | This package | Plain |
|---|---|---|
| A host on 100 kbit/s is sent 200 blocks of 4 KB in 100 s: it gets | 155 to 173 | 109 to 157 |
| Their median delay | 57 to 80 s | 24 to 68 s |
| It publishes 50 of 25 KB, 6 s apart: deliveries of 550 | 539 to 550 | 517 to 550 |
| Their median delay | 60 to 83 s | 51 to 120 s |

So the tests hold every other host to the aim, and the overloaded one only to nothing twice and half of plain gossipsub's count.

**The block that stayed missing beside a throttled 0.8.1 host was not found again.** It had no record but that sentence. The real code of 0.8.1 ran on 200 kbit/s among ten hosts and two homes, with all publishing, on four seeds. No other host missed a block, with this package or with 0.8.2. The test has a stand-in with 0.8.1's settings.

## What failed, and wrong guesses

- **That spare copies were the thin link's whole trouble.** Asking one neighbour at a time changed little. The home was also sending each block back to six neighbours that had announced it, so its requests waited on its uplink. In a two-way mesh IDONTWANT prevents that.
- **Turns of one length.** At 750 ms or 1 s, a short stall makes every fetch overdue, and the spare copies keep it so. Whatever one neighbour can do to lengthen the turns, a liar can, so it takes half of them.
- **Letting gossipsub choose the mesh of six.** It takes the first to connect. A throttled 0.8.1 host was then in nobody's mesh, and got 30 of 220 blocks, against 128 to 155 from plain gossipsub. With a secret order it gets 136 to 167.
- **Sending again the announcements that a full queue drops.** It changed nothing in a stall, where QUIC's window takes them all, and was taken out before it was committed.
- **The comparison itself, twice.** Plain gossipsub looked eight times quicker from a slow author, because it had dialled each neighbour once and lost half of the handshakes. And this package seemed to lose a tenth of the blocks, because a run ended after a minute without a new one.
- Not built: a two-way mesh of all who graft, which doubles every host's copies; only announcing, which triples each hop's time; a bounded table of delivered messages, which needs a validator on every topic, and which an application could not override.

## What it costs

- The slowest 1% of small blocks take 183 and 352 ms in peace, for 150 and 250, since more hosts fetch. A host sends 5.2 to 5.9 copies, for about 8.
- A hostile neighbour that announces first and sends nothing delays a fetch by a turn. Before, it could not. A home has at least one such neighbour 57% of the time, and four 0.5% of the time. Callers take no turns.
- Gossipsub's table of seen messages has no bound, and whoever signs junk can now fill it for seven times as long. It was not measured. By arithmetic a valid message takes about 250 bytes, in two tables.
- A host with under four neighbours loses part of a burst or a stall by default, as in plain gossipsub, and a full queue no longer prefers a host's own blocks. In 0.8.2 neither was so.
- A peer of 0.8.2 is no longer spared late copies, and forgets after two minutes. So beside an overloaded host it can deliver a block again until it upgrades, as plain gossipsub does.
- A publisher that waits for a mesh of seven or eight now waits in vain, unless it raises `Count`. Three of the testers' scripts wait so. With six in that place they pass.

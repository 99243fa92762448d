# Gossip without a backlog

## The problem

Four bugs lost, delayed or repeated blocks: [bursts](bugs/closed/gossip-burst-lost.md), [thin links](bugs/closed/gossip-thin-downlink-falls-behind.md), [old blocks](bugs/closed/gossip-rare-blocks-come-back.md) and [plain callers](bugs/closed/plain-gossipsub-misses-messages.md). Release 0.8.2 met the first with a queue of 4,096, and a backlog of 236 lines that mirrored it and dropped frames beneath it. Three more bugs came of that. A review proposed to revert it and document the option for longer queues. A triage proposed to delete the package.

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

So the tests hold every other host to the aim, and the overloaded one only to nothing twice and a part of plain gossipsub's count. [A second reading](#a-second-reading) found that more seeds do show a difference.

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
- Messages were at first remembered in gossipsub's own table, which [junk could fill](#junk).
- A host with under four neighbours loses part of a burst or a stall by default, as in plain gossipsub, and a full queue no longer prefers a host's own blocks. In 0.8.2 neither was so.
- A peer of 0.8.2 is no longer spared late copies, and forgets after two minutes. So beside an overloaded host it can deliver a block again until it upgrades, as plain gossipsub does.
- A publisher that waits for a mesh of seven or eight now waits in vain, unless it raises `Count`. Three of the testers' scripts wait so. With six in that place they pass.

## A second reading

**The argument holds for one run, and not for the mean.** No test of one seed can demand "within a second". But 24 seeds measure the difference: this package is about as good in count or better, and worse in early delay. These are the tests' own loads, before the change under [Junk](#junk). A cell is the mean, with its standard error or range.

| Ours; plain | Deliveries | Within 20 s | Within 60 s | Median delay, s | Repeats in all runs |
|---|---|---|---|---|---|
| To a host on 100 kbit/s, of 90 | 85 (80-90); 78 (69-88) | **9; 18** | 35; 33 | 81 ± 6; 80 ± 3 | 0; 6,981 |
| To such a host of 0.8.1 | **78 (67-89); 81 (69-85)** | 32; 7 | 62; 25 | 27 ± 1; 99 ± 5 | 0; 16,374 |
| From an author on 100 kbit/s, of 240 | All; all | **17; 55** | 122; 123 | 62 ± 2; 62 ± 5 | 0; 472 |
| The same, quicker and unnamed, of 200 | 190 (112-200); 161 (88-200) | **24; 45** | **86; 126** | **68 ± 3; 34 ± 2** | 0; 888 |
| Along ever slower hosts | 506 (491-518); 501 (485-514) | 228; 227 | 342; 341 | 21; 21 | 0; 2,369 |

The first two rows have 23 seeds. The last has 20 for plain gossipsub, since four runs had not ended after minutes of CPU: a run waited for a quiet minute, and blocks that are taken for new can circle that ring. So the test could hang. A run now ends after half an hour.

One rule was changed at a time, on nine or ten seeds:

| Within 20 s; median in s | To the slow host | From the slow author | Unnamed |
|---|---|---|---|
| As it is | 8; 80 | 19; 60 | 24; 70 |
| No second turns | 13; 71 | 20; 61 | 25; 74 |
| No announcements | 10; 81 | 18; 101 | 23; 81 |
| **Requests are answered for 5 s, not 30** | 17; 68 | 114; 26 | 38; 46 |

So late answers are the chief cause. But with 5 s a home that stalls for 7 or 12 s gets about 198 of 400 blocks, where it now gets all. A lost block is worse than a late one on a link that can't carry the load, so 30 s stays, and [the bug is open](bugs/open/gossip-overloaded-link-later.md).

One run must now reach 65 to 90% of plain gossipsub's count, by load, for half. The unnamed author's stays at half, since either side alone varies so much. Over many seeds (`-runs`) each load must reach 90%. With the table below, seeds 101 to 112 gave 84, 80, 240, 198 and 505, against 76, 80, 240, 167 and 501, and no repeat.

### Junk

A caller sent signed messages that the validator rejected. Gossipsub notes an ID before it validates, and the default ID is the author and a number of any length.

| Junk | With 20 minutes in gossipsub's table | Now | Plain |
|---|---|---|---|
| 100 with a number of 400 KB | 404 KB of heap each, still after 19 minutes | Dropped at once | 404 KB each, for two or three minutes |
| 20,000 of 127 bytes | Kept for 20 minutes, with no bound | Kept for two or three | Two or three |

By arithmetic, the first let a caller on 50 Mbit/s hold 7.5 GB. In its first minute a small one takes 280 bytes, against 130 in plain gossipsub, which keeps no scores.

| Option | |
|---|---|
| A budget of new messages for callers | The mesh is one-way, so nearly every block comes from a caller. Junk would shut those out |
| Our own table, in a validator | It knows the true ID. But unsigned messages would then pass through the 32 places for validation, and the application's validators would see each late copy |
| **Our own table of delivered messages, before gossipsub** | Rejected junk never enters it. It holds 8-byte hashes, 960,000 at most |

Only the last was built. It knows a copy by its content. So if two authors sign the same data under one ID, the second one's copy is delivered if it is over two minutes late, as by plain gossipsub. Junk that validators accept can shorten its memory to gossipsub's. That table is still bounded only by its two minutes and the link.

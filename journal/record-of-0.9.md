# Records of real daemons under the rules of 0.9

Many rules were replaced at once, each with tests by its own author. So a tester who wrote none of them recorded what clients sent and got while daemons failed under load, with every challenge and query on the wire. A checker that shares no code with the product judged each record. **It found no wrong answer.**

[Release 0.9.2](#release-092) has the latest records.

## The first records

In all records a tenth of the prefixes are hostile: fastest, and on both sides of a split. 1% of packets are lost. A file is signed about every 15 s, and every third changes a key. *Chaos* kills, stops, pauses or cuts single nodes, and restarts them on good, old, empty and key-only disks.

Four records of 0.9.0 (618aef7b to 0a775928, seeds 990101 to 990404) had 86 to 160 voters for 249 to 501 s, with chaos, splits, mass kills and freezes, and two upgrades from 0.8.2. All 19.1 million peers had a handshake, all 11.7 million votes were right, and 470 restarts lost no key. The worst full window was 11.2% hostile. One lost packet cost a vote 29 times, mostly since [the responder ignored a repeat](silent-rounds.md). The two other rules that broke were the recorder's doing. The checker caught all 34 planted corruptions. This file at eae55c50 has the table.

## Scripts of earlier bugs

Of 98, 91 exit 0, on commits from 618aef7b to 0a775928. Two of those prove nothing now, since they look for a `reachability` that has gone. Ten pass only when adapted: to a stated pace (1), to accepting a crowd's leaving (1), to a mesh of six (3), and to `status` without a verdict (5).

| The other seven | Why |
|---|---|
| family-move-halts, ignorer-gets-unmoved-floor, timer-leaps-moved-floor | They wait for a move, which [a dated change](one-unit.md) has replaced. They were not rewritten. |
| failed-reload-applies | It fails a map's second reading, and there is only one now. Its control, which fails the first, passes. |
| [old-nodes-refuse-rotation](bugs/closed/old-nodes-refuse-rotation.md) | It shows again, for nodes of 0.6.0, since the code that served only those has gone. |
| [k55-small-router](bugs/open/k55-small-router.md), [crowd-in-same-prefixes-halts](bugs/open/crowd-in-same-prefixes-halts.md) | Open, as in 0.8.2: 58% of rounds served, and refusals of 8 to 9 s. |

The changes to the recorder and to the scripts are `journal/finds/history.patch` at eae55c50 and `journal/finds/scripts.patch` at eae55c50.

## Again, with short handshakes, a new gate and new learning

Another tester who wrote none of the product repeated this. **No record has a forged or biased sample, a wrong vote or a lost key. No peer was over 30 s old when it was read.** One understated age was confirmed, and is mended but for a stated limit.

### The promises, and what the checker learned

| Promise | Is checked as |
|---|---|
| Verified in the last 30 s | The wire has that node's Challenge to that address, no older than stated, and its Answer under that key. A short Answer counts for the key of the long one that gave its secret or anchor, if its sender still runs with that key. A link must hash down to the anchor, and is never sent twice. Signatures and tags are not computed again. |
| Fair | At most 15% hostile in each 5 minutes; an even share for each prefix |
| Steady, and refusing | 8 prefixes; no round 40 s into a cut of 30%; none from a node that starts in one |
| Recovers | Served 60 s after a fault; sampled in every 2 minutes |
| A vote is its peer's | It is what that peer's application said while it had that query |
| Keys and files last | Each restart has its key, prefixes and file; replaced keys have no power |

Floods, liars, AS maps, NATs, IPv6 and scale were not checked. One node in six can have its date set, and its clients then go by the manual's check of ages. Each record had two cores for the daemons and two for the recorder, all shared with other tests. Attackers and lost packets are as above.

| Seed | 1001 | 1003 | 1005 | 1006 | 1007 |
|---|---|---|---|---|---|
| Commit | a0e39f95 | cfd3ac83 | e22d0429 | d33c24bf | d33c24bf |
| Daemons, seconds | 160, 337 | 160, 520 | 160, 398 | 160, 335 | 110, 180 |
| Who only samples | Two in five | None | None | Two in five | None |
| Faults besides chaos | Split; 40% killed | 26%, 28% and 34% lost; return | Upgrade from 0.8.2; split | 90 steps of dates; split; 40% paused; 40% killed | Upgrade from 0.8.2 |
| Peers, all with a handshake | 4.4 million | 7.0 million | 6.0 million | 5.1 million | 2.1 million |
| Votes, all right | 1.1 million | 4.2 million | 3.5 million | 1.1 million | 1.2 million |
| Restarts, all with the right key | 87 | 58 | 186 | 90 | 117 |
| Worst hostile share in 5 minutes | 11.2%, in part served | 14.2% | 11.6%, in part served | 11.0%, in part served | Too short |
| Rules broken, as first judged | 3 of 80 | 2 of 68 | 8 of 72 | 4 of 86 | 1 of 68 |

**The loss.** Through 100 s at 26% and 215 s at 28%, nodes that had not restarted served 99.8% of their polls. Nearly all refusals followed a stall of the recorder of 5 s. At 34% the last poll was served within 10 s, and none in the next 55 s. After the return 99% were served within 12 s.

### A short freeze before a long step

Of 160 daemons, 22 had their steady clock stopped, by a build overlay, or their date set, twice each. Ages were held to the latest handshake on the wire.

| Freeze, then step | Passed the check when over 30 s old, on a0e39f95 | On d33c24bf |
|---|---|---|
| 1 s, then 3, 7 or 9 s | **1,657 of 136,780, up to 31.0 s.** One was 30.26 s old when its round was due. | 0 of 136,060 |
| 1 s and 1 s; 2 s and 7 s; a step of 7 s alone | 0 of 96,400 | 0 of 91,080 |
| 1 s, and no step | 703 of 37,940, up to 31.0 s | **641 of 36,020, up to 31.0 s** |

b6117a80 keeps of any step what witnesses can't rule out. The last row is a limit, which the README and the threat model now state. The oldest peer when read was 27.4 s old. A standing margin of 2.25 s was not built: by reading, it would shorten seats by a ninth for callers who look 3 s ahead. A run between these two was lost to a full disk.

### The broken rules

- **The first upgrade filled its cores, and service collapsed for a minute:** down to a sixth of the polls, with 988 refusals where service was due, late neighbours, skipped rounds and challenges held for up to 1.4 s. [Its cause](#the-upgrade-that-collapsed) was found later.
- **Three polls in that record had the query from before a confirmed `SetQuery`.** Each was drawn 19 to 414 ms after it, on full cores, and its result named the query that it had used. [Since fixed](last-wrong-answers.md#a-poll-had-the-query-from-before-a-confirmed-change).
- **One lost packet costs a vote:** 8, 19, 5, 4 and 1 times. Those that were read had a late repeat or a slow reply. Not fixed.
- **A seat twice in 20 rounds, without `tooSoon`.** One was taken for real: a round of 100 seemed to shorten a rest to 16 rounds. [It was probably the checker's too](last-wrong-answers.md#no-seat-came-early). The 1,692 of the first record were the checker's, which now knows that a chain's repeat has another nonce. Of 296 and 172 on full cores, all but one have another challenge to that host within 1.5 s, so they are probably two draws that left over 200 ms apart. That one was not traced, and the rule was left as it is.
- **Ages of over 26.5 s,** up to 29.1 s, where a step is added to them. For raw clients of such nodes that rule is now only reported, the rule on seats is left out, and true ages are judged instead. It still blamed three peers of a Go client.
- **Remembered prefixes,** in the first record: the recorder misread format 9, and was mended. One schedule skipped five polls on full cores in the fourth.

Of the 36 planted corruptions 14 were tried, and the checker caught 14. `journal/finds/history.patch` at eae55c50 has all the changes, and its README the new options.

## Release 0.9.2

A third tester who wrote none of the product used the same recorder and [promises](#the-promises-and-what-the-checker-learned), on three to six cores of a busy machine. Floods, liars, AS maps, NATs, IPv6, full disks and scale were not checked. **No record has a forged or biased sample, a wrong vote or a lost key. One wrong answer was found, and is mended:** a starved node still served for over 20 s into a split.

### The final records

| Seed | 3102 | 3104 | 3106 | 3105 |
|---|---|---|---|---|
| Commit | draft 21 | draft 23 | draft 6 | draft 6 |
| Daemons, seconds | 160, 515 | 160, 363 | 160, 363 | 90, 270 |
| Who only samples | Two in five | Two in five | Two in five | None |
| Faults | 28% lost for 7 minutes, with a split in it; their return | Chaos; steps of dates; split; 40% frozen; 40% killed | The same | Upgrade from 0.8.2, with chaos; split |
| Peers | 6.6 million | 5.8 million | 5.7 million | 2.4 million |
| Votes, all right | 1.7 million | 1.2 million | 1.2 million | 1.4 million |
| Restarts, all with the right key | 55 | 82 | 91 | 106 |
| Worst hostile share in 5 minutes | 14.3% | 11.4%, in part served | 11.2%, in part served | Too short |
| Rules broken | 1 of 65 | 4 of 86 | 3 of 85 | 2 of 69 |

In the loss, nodes that had not restarted served all 48,115 rounds that were judged. They stopped within 5.5 s of the split, and served again within 24 s of its end. That record was not repeated after four small changes to the protocol (draft 26, draft 9, draft 2, draft 32). None has draft 28.

- **One lost packet cost a vote** 44, 7, 1 and 2 times. Thirty came in the loss's first 15 s, when replies left up to 0.25 s late. That was not traced further.
- **The Go client of a daemon whose date alone was set** had 18 ages over 26.5 s. In the second record it also had 15 neighbours with too late an expiry. Those that were read came in reports with a refusal.
- **15 and 14 of 2.9 million seats seemed to come too soon.** The 14 all came within 20 s of a lag of 1.8 s in the recorder. [That rule has false alarms](last-wrong-answers.md), but these were not traced.
- **A schedule skipped a round** once in the upgrade, just after a lag of the recorder.

**Three more records were spoilt.** In two the recorder's link starved, and lagged by up to 39 and 168 s. The first was abandoned. In the second (seed 3104) no node served for its last 200 s, and the daemons took half as much CPU again, which kept the link starved. No answer was wrong. The link's thread then got priority, and the same seed gave the second column.

The third (seed 3103) set the dates of nodes of 0.8.2, which state no `elapsedMs`, so the checker misdated their rounds. Such nodes also declined 96 queries, probably since a step ends their replies early. All else that it flagged was of the kinds above.

**Each check can fail.** Of 73 planted corruptions, eight at a time, the checker caught 71 in the third record, and each of its 67 rules failed at least once. "Attackers with a fifth" needs a full window, and was caught in the first. "Challenges that leave a second late" was not caught, though other corruptions made its rule fail. The changes to the recorder are `journal/history.patch` at draft 16.

### The upgrade that collapsed

**The cores were too few, and a mixed network needs more than either pure one.** The two releases [ignore each other's offers of a key](kept-keys.md). So each seat across them costs a signature and an agreement, which neither pays among its own kind in a network this small. In a profile the agreements took a fifth of each loop. Each restart adds to that, since a node that has just started takes about twice the usual.

| Percent of a core for each voter, on draft 27 | All old | Half | Nine tenths new | All new |
|---|---|---|---|---|
| 84 daemons from 0.8.2, seed 2001: old; new | 1.12 | 1.07; 1.28 | 1.13; 0.92 | 0.82 |
| 64 daemons from 0.9.1, seed 2002 | 0.84 | | | 0.84 |

So at the half it takes 1.05 of 0.8.2's time, and 1.44 of this release's. While nodes restarted as well, in the last record above, each took 2.0% for 0.8.2's 1.05%, though its cores had become busier too. With their cores about half busy, both networks kept their service. The second broke no rule. The first lost one vote to a packet, and five statuses named a slow disk while the machine's stalled.

The 160 daemons of the collapse were then run again on two cores, with seed 1005. 0.8.2 alone kept those 88% busy, and this release 69%. The upgrade filled them for two minutes, and served 58% of the usual polls in the worst 10 s. No node refused where service was due, and no answer was wrong. Three polls had a query from before a `SetQuery`, which [is mended](last-wrong-answers.md). The fall to a sixth did not come again. Those cores had been shared, which probably explains the rest.

### The mends, on daemons

**A starved node's notice of a split.** 110 samplers share a core with two or three busy loops, from 4 s before a split that leaves them 55%. The limit is 20 s.

| Build | Seeds | The last node stops after, in each split |
|---|---|---|
| 0.8.2 | 2103 | 15.2, 18.2, 15.2 |
| The first mend, draft 27 | 2101, 2103 | **22.0**, 14.6, **20.6**, **22.8** |
| A second voiding within 30 s ends the proof (never committed) | 2103 | 14.2, 11.1, 14.1, 16.0 |
| [The proof's deadline](bugs/closed/starved-node-notices-late.md), draft 4 | 2104 | 16.0, 15.0, 16.2, 14.4 |

The two late nodes that were read sent their challenges in bursts 4 to 6 s apart, and counted none of them. Single nodes that were paused again and again among quick peers stopped within 13.6 s.

**The recall of dropped prefixes,** on draft 27. Real daemons ran among 12,000 stand-ins, with churn and a flood, at seed 2301. Half were cut for 2 minutes, and 28% stayed lost. Eight served after 22 to 54 s, with a median of 35, so two missed the 45 s. With 0.9.1 the median was 57, five missed it, and one did not serve in 100 s. None of four started where 32.5% stayed lost. Among 150 prefixes of real daemons (seed 2201) the median was 22 s, and the last 44.5.

**A silent freeze of 20 s,** on draft 4, seed 2401. Seven near nodes gave stale peers for up to 1.7 s after it, and eight behind round trips of 1.8 s for up to 4.6 s. That is [the stated limit](bugs/open/frozen-machine-serves-stale.md). draft 26 then changed that rule, and this was not repeated.

**Slower reading on a full host,** draft 23. 40 and then 60 daemons joined 12,000 stand-ins from one core, beside a busy loop, with seven hostile seeds of eight. Half were of the build before. Both served after 25 and 41 s at the median, and all within 43 s. They shared the core, so no gain could show. Their first 10 s were 10.23% (± 0.21) hostile, for 9.81% (± 0.17) before.

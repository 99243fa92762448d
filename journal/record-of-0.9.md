# Records of real daemons under the rules of 0.9

Many rules were replaced at once, each with tests by its own author. So a tester who wrote none of them recorded what clients sent and got while daemons failed under load, with every challenge and query on the wire. A checker that shares no code with the product judged each record. **It found no wrong answer.**

## What the checker had to learn

| Promise | Was | Is checked as |
|---|---|---|
| Takes and replies | A take overrides the reply for 5 s | A take is refused exactly while a reply stands. Takers set and clear replies while their takes go on. |
| Stated times | None | `drawnAt` and `askedAt` lie in the call. By `elapsedMs` no round or peer seems younger than the wire shows. `ageMs` is rounded up, which moves the checker's times by 1 ms. |
| Nameless calls | Get peers that nobody has had | Get peers that no nameless call has had |
| Drafts | Complete with enough signatures | The thief of replaced keys also signs with his `draft.key` |
| Memory | Format 7 | Format 7 or 8 opens with every prefix |

The publisher lowers the floor with `network set`, which now raises `shrunk-at`, but no record has a lasting loss or growth. The checker never read `reachability`.

## Records

All nodes vote, 1% of packets are lost, and a file is signed about every 15 s. Every third changes a key. A tenth of the prefixes are hostile: fastest, and on both sides of a split. Chaos kills, stops, pauses or cuts single nodes, and restarts them on good, old, empty and key-only disks. Each record had three cores, which the first three shared with other tests.

| Seed | 990101 | 990202 | 990303 | 990404 |
|---|---|---|---|---|
| Commit | 618aef7b | 618aef7b | c4b913fc | 0a775928 |
| Daemons, seconds | 86, 376 | 86, 501 | 160, 249 | 160, 464 |
| Faults besides chaos | Split in half; 40% killed; 40% frozen | Upgrade from 0.8.2, node by node; split; 90% killed | 20% paused again and again | Upgrade; split; 30% killed; 40% frozen |
| Peers returned, all with a handshake | 3.1 million | 4.3 million | 4.4 million | 7.3 million |
| Votes, all right | 1.8 million | 2.6 million | 2.7 million | 4.6 million |
| Restarts, none of which lost a saved key or prefix | 48 | 187 | 12 | 223 |
| Files of replaced keys, all refused | 21 | 15 | 11 | 25 |
| Worst hostile share in 5 minutes | 11.3%, in part served | 11.5%, in part served | Too short | 11.2%, and 11.5% in part served |
| Seats, none twice in 20 rounds | Too few prefixes to tell | The same | 2.8 million | 4.8 million |
| Rules broken, as first judged | 1 of 71 | 1 of 70 | 2 of 72 | 2 of 75 |

## The broken rules

- **One lost packet still costs a vote, rarely:** 6, 0, 2 and 21 times. Five of the first six came seconds into a split or a loss. The caller asked again, but the peer, whose reply had been lost, ignored a repeat. By reading, lost pings make its gauge high, and `uplink.underWay` then takes the reply to be still on its way. Others seem to be repeats that came just too late on busy cores. The last record's were not traced one by one. This is not fixed. [The responder has since been mended](silent-rounds.md).
- **A prefix got 15% or 16% under its share for a minute:** 1 of 150 and 8 of 750 times in the last two records. The recorder causes that. All were nodes whose reply it lets lapse, and 9% to 19% of their answers said standby. The rule was left as it is.
- **A file reached no other node,** in the second record. The recorder had killed its only holder a second after publishing, and emptied that disk. The checker now leaves such a file out, and the record then breaks no rule. Its last 200 s have no new file.

## Planted corruptions

The checker caught 32 of 34 in the third record. That was too short for "attackers with a fifth". And "a take beside a reply" showed a gap in the load: replies stood for less time than a take waits, so that node's takes were never refused. The last record holds replies longer, and both were caught in it.

## Scripts of earlier bugs

Of 98, 91 exit 0, on commits from 618aef7b to 0a775928. Two of those prove nothing now, since they look for a `reachability` that has gone. Ten pass only when adapted: to a stated pace (1), to accepting a crowd's leaving (1), to a mesh of six (3), and to `status` without a verdict (5).

| The other seven | Why |
|---|---|
| family-move-halts, ignorer-gets-unmoved-floor, timer-leaps-moved-floor | They wait for a move, which [a dated change](one-unit.md) has replaced. They were not rewritten. |
| failed-reload-applies | It fails a map's second reading, and there is only one now. Its control, which fails the first, passes. |
| [old-nodes-refuse-rotation](bugs/old-nodes-refuse-rotation.md) | It shows again, for nodes of 0.6.0, since the code that served only those has gone. |
| [k55-small-router](bugs/k55-small-router.md), [crowd-in-same-prefixes-halts](bugs/crowd-in-same-prefixes-halts.md) | Open, as in 0.8.2: 58% of rounds served, and refusals of 8 to 9 s. |

The changes to the recorder and to the scripts are [history.patch](finds/history.patch) and [scripts.patch](finds/scripts.patch).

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

- **The first upgrade filled its cores, and service collapsed for a minute:** down to a sixth of the polls, with 988 refusals where service was due, late neighbours, skipped rounds and challenges held for up to 1.4 s. Other tests shared those cores, but it was not shown that they were the cause. The smaller upgrade had none of that.
- **Three polls in that record had the query from before a confirmed `SetQuery`.** Each was drawn 19 to 414 ms after it, on full cores, and its result named the query that it had used. Not fixed.
- **One lost packet costs a vote:** 8, 19, 5, 4 and 1 times. Those that were read had a late repeat or a slow reply. Not fixed.
- **A seat twice in 20 rounds, without `tooSoon`.** One is real: a round of 100 shortened a rest to 16 rounds. The 1,692 of the first record were the checker's, which now knows that a chain's repeat has another nonce. Of 296 and 172 on full cores, all but one have another challenge to that host within 1.5 s, so they are probably two draws that left over 200 ms apart. That one was not traced, and the rule was left as it is.
- **Ages of over 26.5 s,** up to 29.1 s, where a step is added to them. For raw clients of such nodes that rule is now only reported, the rule on seats is left out, and true ages are judged instead. It still blamed three peers of a Go client.
- **Remembered prefixes,** in the first record: the recorder misread format 9, and was mended. One schedule skipped five polls on full cores in the fourth.

Of the 36 planted corruptions 14 were tried, and the checker caught 14. [history.patch](finds/history.patch) has all the changes, and its README the new options.

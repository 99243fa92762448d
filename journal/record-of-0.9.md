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

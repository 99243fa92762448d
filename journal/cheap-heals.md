# A cut is no crowd that has left

## Problem

Among 50,000 daemons a heal took 86 to 92 ms of each one's CPU, where 18 would do. Seven tenths of that were lists and the flood that they draw. A cut leaves full prefixes silent, which was [the sign of a crowd that has left](crowds-that-leave.md). So 25 s into a cut every node began to read 190 lists, and those fell in the heal.

## The rule

**Silence begins only a search. A renewal needs two listed hosts that answer where none of the remembered ones does.** While a twentieth of the draws find a full prefix silent, the node takes two hosts without a place from a list that it gets anyway, about once a second. It pings the prefix's first host, and if that is silent the listed one, and if that answers all four. In a cut the first answers, or else the listed one is silent too.

Until a renewal begins, the last place of a full prefix now stays with its rank. So a cut also costs fewer audits, and does not use up the renewal that a crowd may need next.

## Figures

These are from the copy of the run: 100 cores on one modelled host among 50,000 nodes, with halves cut for 45 s. Packets are counted, and CPU is reckoned from them. Cells are packets in; ms.

| | The cut | The heal | The next 15 s | Half; 90% serve |
|---|---|---|---|---|
| 0.9.2 | 19,900; 108 | 15,400; 59 | 16,300; 76 | 10.7; 12.4 s |
| The search | 13,000; 86 | 3,100; 25 | 6,400; 60 | 6.5; 9.3 s |

The search cost about 230 pings in all, and 100 once it took only a list a second. `TestACutAndItsHealCostFewListsWhicheverPrefixesAreFull` fails without it.

## Under a map

The run of 50,000 had no AS map. With the real one the copy showed a second false alarm, and a worse one. Any cut leaves a twentieth of the draws silent in capped providers. So 15 s into it every node set its memory aside, and its heal was a whole join.

**A node now does that at once only if those draws, had they been answered, would put it over its line.** Otherwise a fresh start can serve only its census, which says meanwhile what it may not see. That one waits until the halt is 135 s old.

| With the search, and the real map | The cut | The heal | The next 15 s | Half; 90% serve |
|---|---|---|---|---|
| Afresh after 15 s | 20,300; 129 | 37,500; 137 | 8,300; 59 | 27.8; 33.2 s |
| Only if that could end the halt | 13,000; 87 | 3,200; 26 | 6,900; 61 | 7.1; 9.9 s |

After a longer cut under a map a heal is still a join. `TestACutUnderAMapCostsNoFreshStart` fails without the rule.

## On real daemons

Six daemons of 0.9.2 and six with both rules ran side by side among 12,000 stand-in prefixes, of which a fifth had six hosts ([the script](finds/heal-cost.py)). Half were cut for 45 s. There was no flood, so a list was cheap. Cells are the median and the worst.

| | CPU in the cut, ms | In 30 s from the heal | Seconds to serve |
|---|---|---|---|
| 0.9.2 | 152; 172 | 152; 160 | 5.9; 6.2 |
| Now | 152; 158 | 135; 139 | 5.8; 6.9 |
| 0.9.2, with ten capped providers | 258; 271 | 302; 321 | 11.0; 11.9 |
| Now | 167; 174 | 166; 169 | 6.0; 6.4 |

In the lab, 100 daemons had the real map and `tessellate`'s attackers and split. A heal took 63 ms and 7,200 packets with 0.9.2, and 42 ms and 3,400 with 5e62c17b, which has other changes too. Nine tenths served after 13.4 and 9.2 s. Attackers got 9.7% of the samples in both. That is one run each. A second pair had no map, and ran in the other order: 63 ms and 6,300 packets, against 43 and 3,300. Attackers held 10.1%, and got 10.2 and 10.3%. The cores were busy during that run of 0.9.2. So few prefixes make a renewal small, and these two pairs do not tell our rules from the other changes.

## What is left

At 5e62c17b and on two fresh seeds, one with the map, the copy's heal takes 25 ms, and 90% serve after 9.3 and 9.5 s. The aim was 22 ms, and the least is 18. About half is the new view's handshakes. The rest is mostly 15 lists and their flood: a halted node makes its pull of each second, and asks every seed each 8 s. Seeds are the only way back for a node whose peers have all been replaced, so that stays.

The cut takes 81 to 84 ms, where as long a steady time takes 116.

## What lost

**Comparing silences.** A prototype read lists only if full prefixes were silent more often than the others. It has 18 lines, and its heal took 26 ms. But it is one more guess, and by arithmetic it errs both ways:

- Data centres fill their prefixes, and are cut off together. That passes for a crowd, and so does any cut where nearly all prefixes are full.
- With three tenths of the prefixes full, its standard error in a cut of half is 2 points, for a threshold of 5. In the lab the attackers' prefixes hide that, since they are full and answer on both sides.
- Beside that many lasting crowds and a cut, a crowd that hides 6% is 2.3 standard errors. A halted node could miss it, and count too few.

**Waiting for lists to name the prefixes that draws have found silent** was not built. It needs a table, and among 12,000 prefixes gets one hit in 4 s.

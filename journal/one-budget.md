# One budget for soundings

[One test](one-test.md) has replaced these rules. The figures here are of their time.

## The problem

A cut cost three times the steady CPU, just when all of a node's neighbours were in it too. And in a loss a node was to send at most 200 packets a second, or 100 among up to 2,000 prefixes. The first build of [laps](laps.md) sent 240 while it stopped and proved again. Soundings had one allowance, counted in tries, and a proof's haste had none.

## What changed

| Change | What it gains |
|---|---|
| One budget in packets pays for every sounding, and for the draws of a node that refuses. Haste is gone | The limits hold at any depth. Just under the line a node sent 216 while it earned in full, so a debt now takes up to a third off that |
| Under the floor a prefix gets a challenge for each host and two repeats, for four a host | 186 packets a second fell to 148, at 28% lost among 12,000, together with the budget |
| A sounding's answer is not verified | No public-key work at the asker. Attackers could sign anyway |
| None are made once the open tries are sure to stop the node, even if all attackers answer late | The busiest 10 s of a cut of half: 379 packets a second fell to 228 |
| None are made for a start on a full host | A first view there takes under 40 challenges a second again, for 68 |

We did not time the second and third by themselves. After a call-off a node sounds at half the rate for 5 minutes. At the full rate it filled a link of 150 packets again, and 2 of 176 cuts of 40% there took over 20 s.

A short burst brought a fault of its own. Its last answers are the late ones, which looked like a full link and took the whole burst back: 5 of 36 cuts with late attackers took about 30 s. Soundings are now called off only if a quarter of the answers to the latest tries are late. None of 100 such cuts then took over 20 s.

## Packets

The limits hold as a mean over a loss: [the table](laps.md#both-designs-on-the-same-losses) has at most 77 and 154 while a node serves, and a halt just under the line takes up to 98 and 172. They do not hold in its first minute, which takes 155 and 290, or its first 10 s, which take 350 and 400. Nor do they where a small network draws 80 a second: for a hungry caller, or under a real AS map, where the median node sent 107 requests.

## CPU

These are real daemons among 12,000 modelled prefixes, which get as many challenges as they send. Each figure is the busiest 10 s over a steady 10 s, for three daemons of each release side by side. It is `bench/cmd/starts` with `Mirror` set, and the CPU read each second. The cut is of half, and the daemons were minutes old, so they had kept few keys.

| | Cut | Halt | Heal |
|---|---|---|---|
| 0.8.2 | 2.8 to 3.3 | 4.4 to 5.4 | 3.7 to 5.0 |
| Before a sure cut ended the soundings | 2.0 to 2.3 | 1.4 | 2.7 to 3.3 |
| Now | 1.7 | 1.3 | **2.8 to 4.3** |

The limit was 2. We did not time a shallower cut, which spends the whole budget and is pressed for some seconds, so it will be over that.

A heal is mostly its first view, which is 20 s of the usual handshakes within a few seconds. So to have it under twice the steady CPU would undo the quick start.

## Noticing a cut

No cut that must stop a node was to be noticed later than before. **That is missed for shallow cuts, and for nodes that are already pressed.** These are seconds, as median (slowest of 14), among 2,000 / 12,000 prefixes.

| Cut | Before, at 7b3a4410 | Now |
|---|---|---|
| 40% | 8 (9) / 8 (9) | 8 (10) / 8 (10) |
| 34% | 9 (11) / 9 (12) | 12 (26) / 12 (17) |
| From a quarter to 40% | 5 (6) / 6 (7) | 10 (13) / 8 (10) |
| From a quarter to 34% | 6 (8) / 8 (9) | 21 (33) / 16 (26) |

A cut of 34% lay 8 points under the line, and now lies 4 under it. The same odds take over three times the tries, which the other limits forbid. Shorter odds would stop about 5% of the nodes as a loss of 28% begins. Attackers are due 15.2% in those seconds.

Cuts of 34.5% that are timed to every start gain more for it: 12.3% of all samples for 10.9, and 13.0% for 11.7 where four fifths of the memory are dead.

To sound a shallow cut at 480 a second (0e12395a) brought 34% among 12,000 to 10 (13) s, on the same packets. But it filled small routers further: 6 of 15 nodes that had choked then took over a minute to serve, for 1. At 360 it was 11 (13) s, and 4 of 15. Neither is in the product.

A pressed node that earned a quarter of its draws, for 4 packets a second, took 19 (21) / 13 (16) s in the last row. That would take nodes on poor links to their limit of packets, so it is not in the product.

## What the budget did not replace

We had hoped that it would make the hearings for a full router needless. It can't: 4,096 entries of 120 s hold 34 new flows a second, and a pressed node needs 110. Without the reuse of sounded prefixes after a choke, a node behind such a router served 70% for 82. So `reach` and `view` have grown by about 400 lines with laps, where they were to shrink.

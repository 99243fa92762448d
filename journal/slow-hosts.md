# A host that is too slow

## Problem

In [the run of 50,000](launch-at-full-size.md) three hosts stayed full. One never came right after the heal, and its daemons took turns to stop. A daemon there used no more CPU a second than its neighbours. It got nothing done with it.

## How it was staged

Eight lab hosts of 45 daemons run `tessellate`'s attack on one machine, with `--gather 250ms --relay`. The network splits in halves from 100 to 135 s. Six hosts have cores to spare. A busy loop takes a fixed part of the others' core until 190 s. Each of their daemons writes its counters once a second. [The scripts](finds/slow-hosts/) are kept.

The machine was shared, and **a core's speed varied twofold within minutes.** Our first runs had the old and the new on two cores, and showed nothing. So the two now share one core, and only the two of one run compare. A busy loop that corrected for the speed made it worse.

The base gave the same picture as the real run. With 3.15 ms of CPU a second, where an idle host's daemon needs 2.8, most daemons did not serve in 100 s. They stood in the run queue for up to 99.7% of the time.

## The loops

| | What we measured |
|---|---|
| **A step reads until the socket is empty** | Others' requests came as fast as it served them. Steps read 10,944 packets, which is their limit, and lasted up to 47 s. The node's own work had a fifth of its CPU |
| **A step of 8 s was taken for a pause** | It ended the proof, though the node had read every answer. Daemons spent up to 85% of the time so. That is how they took turns |
| **A step made at most 60 draws for a proof** | A proof takes 367 within 23.5 s. So with steps of 4 s a node drew for ever. In the model it never started, at 15 challenges a second |
| **Packets left seconds after their timers began** | The next step was overdue, so it came at once, and repeated them or took them for lost. For up to 44% of the time, replies seemed to need repeats |
| **Late seats and missed rounds raised the demand** | Draws rose from 25 to 34 a second, and stayed there for 30 s after the load. Challenges peaked at 77 a second, for 33 |
| Spacing | A late node seems to lose packets, and so held some back. Each piece waited for the core again |
| Go's monitor thread | It wakes for as long as its process can run. That was 11 to 17% of a starved daemon's CPU: [left](#left) |
| Peers repeat | A late node answered 55 to 70 challenges a second, for 30 |

Soundings, repeats of lists and fresh memories were no large part here.

## The rules

1. **A node that reads is not paused.** Its proof lasts through a long step for as long as [its tries are recent](recent-evidence.md). One that stands still for 8 s loses it as before.
2. **A long step draws up to 4 s' worth** for a proof, at the least rate of 24 a second. That gives one with steps of up to 6 s.
3. **A step that has read for 4 s drops the remaining requests unread,** and reads on for its replies. While that goes on, steps do so after 1 s. A launch on a merely full host does not reach 4 s.
4. **If a step's packets leave over 1 s late, the timers wait 1.5 s** for their replies.
5. **Demand does not rise** on a full host within a tenure of a step of 3 s. Rounds say what has come too soon.
6. A sampler that comes late for its held packets sends them all, as a voter did.

With the fourth, a stall costs answers only if they needed a repeat, or if it fills the socket. Both silence whole steps. So a node that stops after a stall says `catching_up` only if it has counted under 40% of the network, and otherwise `cut_off`. With a third, 1 of 384 modelled stalls was taken for a cut. With 45%, 4 of 720 splits in halves got the word late. With 40% neither happened.

## What each gains

One node among 3,000 modelled prefixes, whose steps take a random time with this mean, up to 15 s. Cells are the seconds to start; the share of rounds then dealt; the seconds to heal. Each is the mean of four seeds, and 180 stands for never.

| Mean step | Before | The first rule | And the second |
|---|---|---|---|
| 2 s | 38; 100%; 21 | 38; 100%; 20 | 39; 100%; 16 |
| 3 s | 92; 73%; 33 | 60; 100%; 38 | 47; 100%; 26 |
| 4 s | 102; 24%; 86 | 77; 98%; 106 | 48; 100%; 19 |
| 5 s | 154; 5%; 83 | 123; 79%; 161 | 51; 96%; 24 |
| 7 s | 180; 3%; 180 | 180; 0; 171 | 66; 93%; 45 |

| Rule | Without it | With it |
|---|---|---|
| 3, with the real driver, asked a third more than it can answer | It refuses | It serves throughout, and answers at over half of its capacity |
| 4, with challenges that leave 3.25 s late | 2,098 challenges for 1,370 seats. At 3.75 s it stops | Under 5 for 4. It serves |
| 5, in the worst of 18 modelled minutes | 1.38 times an idle node's packets | Under 1.3 in 540 |
| 6 | Not measured apart | |

On real daemons, side by side. The shares are of 60 to 100 s and 150 to 190 s, when all could serve.

| Run | Serving: old; new | Without a verdict | Longest step, s | Said `catching_up` 20 s into the cut |
|---|---|---|---|---|
| 56% of the core left; rules 1 to 4 | 67%; 93% | 25%; 0 | 18; 12 | 18; 5 |
| 54% left, hosts swapped; all rules | 51%; 68% | 31%; 0 | 35; 13 | 4; 3 |
| 46% left, a new seed, with the cheaper launch | 72%; 76% | 19%; 0 | 23; 9 | 0; 0 |
| That, swapped, on another | 59%; 79% | 17%; 0 | 18; 11 | 1; 0 |

In the last two, 1 and 29 old daemons took over 60 s to heal, and 0 and 7 new ones. But more of the new ones count as slow, 24 for 5 in the last run: they served where the old ones refused, at three quarters of their rounds. While the host is merely full, with steps under 4 s, the two do alike.

All served again within 20 s of the load's end, in every run and with either code. **No round came 20 s into the split** in any of eight runs, with steps of up to 48 s. In the four above, a quarter to all of the starved daemons served as it began. So the rule of 17 s has ended the wrong answer of the large run, which had 0.9.1.

### The limit of the second rule

All figures above had a limit of 12 s. We then ran the study's copy of the large run, whose 100 nodes wait in one queue. It has no driver, and so only the second and fifth rules. A steady node needs 0.27 of its core. Cells are the launch's median; how many started; how many healed.

| Share of the core | Before | 12 s | 5 s | **4 s** |
|---|---|---|---|---|
| 0.35 | 49 s; 97; 95 | The same | | |
| 0.20 | 91 s; 93; 77 | 106 s; 92; 92 | 91 s; 92; 91 | 90 s; 92; 90 |
| 0.15 | 180 s; 78; 43 | **None started** | 197 s; 65; 7 | 177 s; 81; 50 |

The old limit of 60 draws was what made a whole host give way. With none, every node's wait grew past 8 s. With 4 s, a lone node whose steps vary heals later: one of 360 modelled ones took over 90 s.

## What failed

| Tried | Result |
|---|---|
| The first two rules alone, on real daemons | No gain: 20% served, for 13%, and the split was noticed later. More draws made the steps longer. They need the third |
| Dropping only gossip | No gain, though by a mistake all of it was dropped. Reading and answering challenges cost more. And an honest pull that is repeated draws the flood twice |
| Verifying answers while the timers wait | **Attackers got 14% of the samples.** Their answers come first, and were seated before the gate had judged those draws. An older test caught it. Answers now wait too |
| Excusing a stop only after a stall that has filled the socket | It forgot the repeats. A second without a link, and then a stall, was taken for a cut 30 times of 30. An older test caught it. The real runs above had this rule or none |
| No extra draws for empty seats, after a step of 2 s | It saved 5 to 10% of the packets, but left the missed rounds' draws. The fifth rule replaced it |
| Answering a repeat only once | Not built. It would save about 5%, and cost a node on a lossy link its share |
| Sleeping after a long step | Not built. A daemon that is starved alone would lose a quarter of what it gets |

## What it costs

A node that drops requests is sampled less, and some peers forget it for a while. With 45 of 360 nodes doing so, the others counted 296 to 304 live prefixes, for 313. Its dropped requests count toward the warning of a flood.

## Left

- **A daemon that refuses still costs three quarters of one that serves,** so there is little to shed. At about half of the CPU that it needs, hardly any serves.
- Once the steps are short again, the seats that were missed are made up for. The host stays full for 10 to 20 s longer, at up to 69 challenges a second.
- **The monitor thread.** Only its timer slack slows it, and a thread can set only its own. Setting all stops the world until each has run, so a save that hangs on the disk would stop the node. A large slack for good would make each save block the callers.
- A node that stands still for over 8 s at a time [can't say that it is cut off](bugs/open/starved-node-says-catching-up.md).

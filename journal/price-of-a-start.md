# What a start pays for beside its lists

## Draws that can't count

A launch made 744 challenges and checked 692 signatures before it served, in the [copy of the large run](launch-at-full-size.md). A first view needs about 470. A trace of each node's steps showed that none of the rest are hasty draws that are thrown away. **They are the idle 10 a second, for the 30 s in which the node reads its lists.** A heal has no such waste: it checks 294.

Those draws give no seat to any client, but they have other uses:

| Use | Needs |
|---|---|
| The count of live prefixes, the hope of a proof, and peers' sizes | Answers, signed or not |
| Saying that the node has come, and dropping the dead | The same |
| Witnesses of a freeze | The same, since clocks are not signed |
| Partners for gossip | A few dozen holders |
| The vote on an outside address | 48 holders within seconds, behind a NAT |

| Option | Verdict |
|---|---|
| Fewer draws | It saves packets too. But the count and the hope would lag, and a low count keeps sectors short, so the reading would not end |
| Seat every answer, and verify it only when it is to be dealt | It saves all, but one missed path deals an unverified peer. Not built |
| **Three of four are scouts: not verified, and never seated** | Safe by its form, and the meter sees what it saw. 528 checks for 692 |

A node sends no scouts behind a NAT, among 128 prefixes or fewer, or while a client takes partial rounds.

## Saves

| Waste | Now |
|---|---|
| A newcomer copied all its hosts at 30 s and at 60, and then dropped the copy, since half a crawl is not saved | It looks first |
| A restart wrote back, with two syncs, the memory that it had just read | Only if its sizes or its floor have changed |
| Each start and heal saved again 5 s later. That corrected the first save's size, [when a size came at once](state-on-disk.md). It now takes 50 s, and is saved when it appears | One save |

The price: a node that restarts on a full disk says so when it first serves, and not at its start.

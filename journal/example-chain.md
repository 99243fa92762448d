# A chain as the example

## The problem

The only example decided one question once. A trial chain of 50 voters, written from the manual, worked but needed plumbing: its own ordering of overlapping polls, a block port in the query that nobody had verified, a status handler, and a guess at how long to drain. Its tree of blocks had no bound, and only final blocks were on its disk.

[examples/chain](../examples/chain) is 1,430 lines, with 1,040 of tests. The library gained `NextQuery`, standby, `Leave` and the `server` package at the same time. What plumbing is left is a loop that waits for a daemon, and 20 lines that give a node and a client one interface.

## Decisions

**A vote is a list of IDs,** from the asker's last final block up. The other way is to name one tip, as Snowman implementations do. Then a vote can't be counted until its block and that block's ancestors have arrived, which needs a tree, a pool of orphans and polls that wait for fetches. With a list, a node counts without blocks and keeps only the branch that it prefers: at most 24 blocks, whatever rivals exist. It costs 32 bytes for each pending block, about 130 in a reply. We built only this way.

**Votes are the gossip.** A new block appears in its maker's votes, and whoever sees it fetches it. There is no push, so a node dials only verified peers and takes nothing from strangers. A block's holders can grow twentyfold with each poll. The price is a poll's interval for each hop, in which rivals are made: at a block a second, about a third of the heights had one.

**A majority changes the preference, and rivals are compared bit by bit.** 48 simulated voters start evenly divided, and two votes in each poll agree with the asker. The table has the polls until all are final, as the median and the most of 100 seeds. The least possible is 20. No run had two decisions.

| Rule | 2 rivals | 3 | 8 |
|---|---|---|---|
| 11 votes switch, and rivals on one side of a bit count together (chosen) | 22, 24 | 23, 24 | 23, 26 |
| 11 votes for one rival switch | 22, 24 | 40, 68 | none of 100 decided in 400 |
| 15 votes switch, bit by bit | 176; 3 undecided in 400 | 52, 363 | 66, 390 |

Each loser is one line: in `snowman.go`, key `sides` by the rival, or set `Majority` to 15. The setting is that of `TestVotersAgreeFromAnEvenSplit`. We did not try "prefer the lowest ID": it changes a preference without a poll, so a late block could undo what one node has finalised while the others were refused.

**The preference is durable too.** If one node finalises a block and then all restart with only their final blocks, the rest can finalise a rival. So peers are answered from the store alone. Only a unit test guards this, since the window is too short for the kills of the full test to hit reliably.

**Catching up is the second kind of query.** A node takes the blocks that 15 of 20 call final in three polls. With one witness in place of that quorum, the test's liar stopped a returning voter in the one run that we made. Catching up also rescues a node whose streaks keep breaking.

**The validator key signs the node's ID with each reply,** since any node can publish any service key. **Leaving** is `Leave` while all jobs go on. Without it, each of five leavers was still being asked when the test ended, 8 s later. With it nobody asked one that had gone, in any run.

## Figures

`go -C examples/chain test ./e2e -run Chain -full -v -quiet 60s`: 50 voters, nine daemons without an application and a liar, on two cores of a machine whose load was 50 to 200. No run had two decisions at a height, or a gap.

| Commit | Quiet: median, 99%, most | Whole run: median, 99% | Five killed | They return | All restart | Heal | Core | Memory | Each way |
|---|---|---|---|---|---|---|---|---|---|
| dac451b | 5.3, 5.6, 7.7 s | 5.4, 48 s | 11 s | 20 s | 21 s | 20 s | 2.3% | 27 MiB | 146 KB/s |
| 228dd45 | 5.5, 6.6, 7.0 s | 5.6, 48 s | 9 s | 23 s | 25 s | 16 s | 3.1% | 27 MiB | 154 KB/s |
| c659eb3 | 5.4, 7.7, 8.0 s | 5.6, 49 s | 8 s | 21 s | 21 s | 17 s | 2.9% | 28 MiB | 132 KB/s |
| b8daa9e | 5.8, 7.4, 8.2 s | 6.0, 50 s | 8 s | 17 s | 21 s | 20 s | 3.3% | 28 MiB | 143 KB/s |

The four middle columns are the time until every voter has finalised a block made after the event. The slowest 1% of a whole run are the blocks that wait out the split. A quiet minute has only 41 to 51 blocks, so its slowest 1% belong to one or two of them.

The limit on finality is the streak, 20 polls or 5 s, and the median is within a sixth of it. The limit on traffic is one copy of each final block, 65 to 81 KB/s. The rest is polls, lost rivals, TLS and the sampler. The kernel had no `netem`, so nothing here has a real round trip.

## Daemons without an application

They count toward the floor, so they are passed over only while the others make up the floor. Nine among 59 are within that fifth. With `-bare 15` (228dd45, more cores) they take 6% of the votes, and 14 to 16% once five voters are gone. The chain still passed, twice, but needed 23 to 24 s after the kills and 28 s after a restart of all, and an eighth of its decisions came by catching up. That run takes over four minutes, so the kept test has nine.

## Wrong guesses

- The first test set its floor from the voters alone, 40 among 66 prefixes. That hid the cost above, and would give attackers more than their share.
- We reported that those daemons took 23% of the votes, twice what the floor needs. We had divided by the scheduled polls, and catching up had nearly doubled the polls. That is a cost of its own: a network that is short of votes asks for more of them, up to three more polls for each scheduled one.
- A liar that is there from the start is no liar. Its blocks are the only ones at their heights, and can simply win.

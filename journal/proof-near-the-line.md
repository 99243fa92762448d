# The proof near the line

[One test](one-test.md) has replaced these rules. The figures here are of their time.

## The problem

After half of the prefixes were lost, service was to return within 30 s of 72% being back, or 45 s among 12,000. The line is at 70 to 70.5%, so a proof has under two points to go by. The first build took 17 / 29 / 43 s at the median among 300 / 2,000 / 12,000 prefixes, and 32 / 39 / 65 s at the slowest of 12.

It asked for 2.5 standard errors over the line, which is 5,600 tries. A weaker proof is quick, but a node just under the line then gets one by luck every few minutes. Its short spells have a margin of about 3.

## What we tried

Figures are of modelled nodes. The last two columns are for 12,000 prefixes at 30.3% lost, where a node should refuse.

| | Return, median | Slowest | Stops in 11 minutes | Margin of a half-served window |
|---|---|---|---|---|
| The first build | 17 / 29 / 43 | 32 / 39 / 65 of 12 | | 3.4, at its own edge |
| The floor's proof, and one standard error. Soundings go in a lap of their own, and begin as soon as the line is not ruled out | 14 / 18 / 22 | 21 / 23 / 32 of 14 | 3.6 | 3.2 |
| And a node that stops must make up the answers that it lacks | 17 / 20 / 23 | 21 / 25 / 53 of 21 | 1.0 | 6.3 |
| The product, on fresh seeds | 20 / 20 / 24 | 29 / 30 / 35 of 28 | | |

The debt is the sum that stopped the node, which simply goes on. A node 0.8 points under its line pays it off by luck about once in 5 hours. A deep cut clears it, since that says nothing of where the node stands. So the first proof after a split is quick, and only a node that is really near its line is slow.

With the debt, the standard error costs 2 s and hardly changes the spells. We kept it for starts at 68%, which have no debt yet. None of 700 modelled restarts at 67.9% served, and one of about 190 simulated ones did, for 15 s.

Soundings also end a [slow start at the floor](bugs/open/slow-proof-in-a-loss.md) among as many dead, which took up to 81 s.

## What it costs

- From 33% lost to 28% a return takes about 80 s, since the debt stands. From 33% to 25% it takes 22 to 36 s.
- Among 12,000 about one node in 30 is still over 45 s, by the luck of its answers.
- A proof had also shown that a router has room, by being long. The short one let a node start, fill its router and lose the next minute: 49% served for 56. So a node that has choked must now show three quarters of a pressed one's tries first.
- A node with a crowd's dead in its caps could lie just under its line, and neither start nor learn afresh. A debt now counts as a clear lack.

## Cuts at a start

A node whose short spell shows under 75% stops at its floor, and proves its line before it is pressed. At first that held for every start. Among 12,000 simulated prefixes, 50 of 8,200 nodes then stopped in a sudden loss of 25%. We suspected the keen test of a fall, but churn leaves about that many nodes that have just joined.

It now holds only for a spell that follows a cut. None of 700 modelled nodes then stopped at 25.8%, half of them under 10 s old. Nor did any of 2,290 simulated ones among 3,000 prefixes. We did not repeat the run among 12,000. For wary nodes alone it was too little: one long spell ends the wariness, and cuts timed to each start gained 13.2% for 12.6.

## What we did not build

**A count that is stratified by whether a prefix answered last time.** With every prefix marked, it would halve the error of a return from half. But a halted node tries a seventh of 12,000 prefixes in two minutes, and in a fresh cut all marks are alike. A lap gives small networks the same gain with no record.

**Soundings by ping.** A host can answer pings and no challenge. Six such prefixes in a hundred would start a node again and again at 66%.

**Repeating only a third of the silent soundings, with three times the weight.** It saves as much in packets as it adds in variance.

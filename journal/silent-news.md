# Nodes near their floor, and a wrong diagnosis

## Problem

The first whole runs at 50,000 nodes on the new floor broke "steady". In a whole network, 9 nodes of `tessellate` (seed 52701) and 5 of `liars` (52702) refused as cut off for 8 to 24 s, at f9fdda5. One neighbour of fakes starved too.
No smaller run had shown it. A floor of two thirds had left so much room that nobody had asked how complete a memory must be.

## The wrong guess

The mean share was 10.4%, so memories held about 96% of the honest prefixes. Reading the code, we found that a flood of pulls shortens every gossip list, and reckoned 18 hosts a list. We gave each prefix a whole list once in ten minutes (a1870eb), and that commit's message states the 18 as a fact.

We had not measured it. Only one flood packet in 16 is a pull, so at the usual flood lists were nearly whole. The next run (seed 52704) had the same 10.4%, and one node still refused. The change stays, since a flood of pulls alone would do what we had imagined. The guess cost a run of 20 minutes.

## What the evidence showed

| We looked at | It showed |
|---|---|
| The plan of seven nodes that refused | None had a poor link or was young. All had started late in the launch, or soon after it |
| When they refused | Always in, or at the end of, the 45 s in which `flicker` silences the attackers at its victims |
| Each node's counters every 15 s, in 10,500 nodes (not committed) | The victims rejected 23 lists where others rejected 3 |

Honest lists name attackers, as they should. At a node to which attackers are silent, those prefixes are forgotten and so are always news. The audit then fails, and takes the few honest new prefixes with it.
Such a node starts to serve just over its floor, and then learns slowly, while churn goes on. We inferred this; we did not trace one of the failing nodes.

## Options

| Option | Verdict |
|---|---|
| Remember which prefixes have been silent, and leave them out of the news | Not built. It is a further table, which liars can fill |
| Ping all news, always | Not built. A crawl would send 340 pings for each list |
| **Ping all the news of a failed list, but only while serving near the floor** | Built, 86ae4a9. Each host enters by its own answer, so no hearsay is added |

The runs that were to test it at 50,000 nodes were lost before they ended, so it was never tried there by itself. It treats only the nodes that are worst off.
Why memories held just 96%, and why a neighbour starved, is in [whole-memories.md](whole-memories.md). With those changes too, no node has refused in a whole network at full size.

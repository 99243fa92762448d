# A network says whether it votes

## The problem

A node without an application went on [standby](standby.md) once most of its draws said that they vote. That took two moving averages and three thresholds. Saying so is free, so where 40 to 50% of the honest nodes voted, [attackers decided it](bugs/k7-tipped-standby.md), and went from 10% of the samples to 12.5%. The people who run a network know whether it votes.

## Options

| Rule | Verdict |
|---|---|
| Most of 64 draws (b4fec10) | Attackers tipped a network in which 35% voted |
| And most of 512 (dc743fb) | They tipped one in which 47% did. Every threshold has such a band |
| A node that has once answered expects to go on | Not built. It misses daemons that never had an application, and one trial of `set-reply` would keep a node out of the samples |
| A published file says so | Not built. A stolen key could then put a whole network on standby |
| **The local file says so** (930ef3f2) | No packet has a say |

A node now goes on standby from its start, where it first had to see some seconds of draws.

## A voting network without the line

Its polls and replies work as before, and no sample is biased. Its idle nodes stay in the samples as missing votes, which costs time. We thought of refusing `SetReply` without the line, but that would turn a loss of some votes into the loss of all. So each node whose application answers says in `status` which line to add, and a reload applies it. Answers still carry the flag Votes, by which earlier releases go.

## Voters among hosts on standby

Three voters that shared a prefix with 250 hosts on standby [got a tenth of its share](bugs/voter-among-standby.md), since the idle held its four places in the memory. Our guess was that a flag on the idle hosts' calls would end that, so that they displace nobody. It does not: they have the places already, and outrank the voters. So a host that a draw finds on standby also yields its place to the next caller without the flag.

| Rule | The voters' part of their prefix's share |
|---|---|
| A contest without a seat (dc743fb) | About 10% |
| None | 0.04% |
| Only the flag | 21% |
| Only yielding, as among fakes or earlier releases | 9% |
| **Both** | 78% |

These are eight modelled nodes for 20 minutes each (`TestVotersAmongManyOnStandbyGetMostOfTheirPrefixsShare`). The rest goes with the fourth place, for which there is no voter. Yielding alone does as well as the contest did, so that has gone.

We did not forget a host as soon as a draw finds it on standby. Liars can fill the other places with dead addresses, and the prefix would then stop counting for the floor. A place is yielded only to a caller that has proved its address.

# A network says whether it votes

## The problem

A node without an application went on [standby](standby.md) once most of its draws said that they vote. That took two moving averages and three thresholds. Saying so is free, so where 40 to 50% of the honest nodes voted, [attackers decided it](bugs/closed/k7-tipped-standby.md), and went from 10% of the samples to 12.5%. The people who run a network know whether it votes.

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

Three voters that shared a prefix with 250 hosts on standby [got a tenth of its share](bugs/closed/voter-among-standby.md), since the idle held its four places in the memory. Our guess was that a flag on the idle hosts' calls would end that, so that they displace nobody. It does not: they have the places already, and outrank the voters. So a host that a draw finds on standby also yields its place to the next caller without the flag.

| Rule | The voters' part of their prefix's share |
|---|---|
| A contest without a seat (dc743fb) | About 10% |
| None | 0.04% |
| Only the flag | 21% |
| Only yielding, as among fakes or earlier releases | 9% |
| **Both** | 78% |

These are eight modelled nodes for 20 minutes each (`TestVotersAmongManyOnStandbyGetMostOfTheirPrefixsShare`). The rest goes with the fourth place, for which there is no voter. Yielding alone seemed to do as well as the contest, so that was deleted. This was wrong: see below.

We did not forget a host as soon as a draw finds it on standby. Liars can fill the other places with dead addresses, and the prefix would then stop counting for the floor. A place is yielded only to a caller that has proved its address.

## A second reading

"The next caller" made a race, and speed is free. In the model a voter shares its /24 with 60 fakes, which answer that they are on standby but call as voters do, each five times as often as it does. Their prefix then holds no seat, so it has no ordinary contest.

| Who gets the place | Nodes of 8 that sample that voter in 20 minutes | Three voters' part among 250 on standby |
|---|---|---|
| Nobody, but a contest's winner is asked first (dc743fb) | 5 | About 10% |
| The next caller (930ef3f2) | 1, where it has a place by rank | 78% |
| That contest again, without callers on standby | 6 | 53% |
| And its winner gets the place | At least 4 | 54% |
| **And any rank may enter** | 4, and 11 of 16 | 77% |

Other contests admit only rare ranks, since each costs a handshake. This one uses the draw's own. It is in `view/understudy.go`. A host now loses its place only to one that has answered a challenge, and not to one that has only called.

Fakes could open that contest at will, by answering on standby, and a voter that had a place could not enter it. Their winner was then asked first, and took the next draw. Beside three subnets of fakes, a remembered volunteer got 0.17 to 0.20 of its prefix's share on five seeds, and 0.41 beside one. So the winner's answer is now held back until the drawn host has answered, and takes the draw only if that is on standby. The volunteer gets 0.27 to 0.29, and 0.52. The voter without a place is sampled by 14 nodes of 16, for 10. It costs one more challenge in such a draw. Ranking the remembered hosts in the contest was not built: by arithmetic it still leaves fakes the half that goes by host.

Fakes could still take those draws from a volunteer whose answer was a second late, as after one lost packet. The understudy counted as the first host, so the drawn one had 0.75 s before the next was asked, and not 1.5. That next one's answer on standby ends the draw. The volunteer got 0.17 to 0.21 on five seeds, and gets 0.22 to 0.31 now that it has its whole time. Over four hours in place of one, as the test now runs, that is 0.27 to 0.29. Behind a silent understudy the last host is asked after 4.25 s, of 5.5. A volunteer whose every answer takes 2 s gets nothing beside such fakes, before and after. That was left, since its votes would miss a usual poll anyway.

A node had also spent its first minute, in which it announces itself, on standby, when it gets no place in a full prefix. It now does so again on leaving standby. Among 30 modelled nodes, one that left it beside 20 fakes was sampled at least every 8 s.

Judging the wait over pairs of nodes is sound. The promise counts all nodes' samples, and at one node alone a fair draw every 20 s leaves a gap of 2 minutes in one of seven such runs.

Twenty real daemons of dc743fb, two of them idle, were upgraded one by one. With half upgraded and no `votes = true`, 752 of 800 votes came, and `status` named the line. After a reload with it, all 800 did.

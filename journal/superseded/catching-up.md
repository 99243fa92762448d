# When a newcomer may serve

## Problem

A node that serves too early serves attackers, who answer first. One that waits for certainty waits for ever. Seven of its eight seeds may be hostile.

Every wrong answer that we found was here, and none in the slots. In the order found, while each seed still had its own crawl ([crawl.md](crawl.md) has those found since):

| Fault | Seen as | Fix |
|---|---|---|
| With all seeds silent, flood callers filled the memory and looked like a network | `seeds-gone`: 100% hostile | Callers never count as contact (`8638c14`) |
| Hostile seeds restarted their crawls, so there was no moment with none running | Cold start of 63 s at 2,000 nodes, 73 s at 10,000 | A seed gets one say; deadlines count from contact (`8638c14`) |
| The honest seed was paused, and was given up after 12 s | 100% hostile for 28 s, real processes | Wait 50 s without `min-prefixes` (`ba376ea`) |
| A seed just back from a pause sent an empty list and no warning | A unit test: ready with 21 of 200 prefixes | It says that it is catching up (`ba376ea`) |
| Twelve crawls at most, all held by hostile seeds | 100% hostile with 64 seeds | A crawl for every seed (`04c3209`) |
| The first view was dealt by the clock | 100% hostile at 3.25 s round trips | Wait for four fifths of the slots (`04c3209`) |
| On an overloaded host every crawl timed out, which counted as finished | 25% hostile at 10,000 nodes | One crawl must run out of news (`e6641c4`) |
| With that fixed, its overflowing socket still kept only the fastest answers | 36% hostile, same run | With no other measure of reach, two thirds of its draws must answer (`34738f0`) |
| A memory full of attackers confirmed itself, and deadlines cut short a slow honest crawl | Up to 41% hostile with 40% of hosts overloaded | Only a seed confirms; a crawl that brings news gets more time (`ee04669`) |
| Fakes among an honest node's relayed newcomers ignored our pings, so honest lists failed their audits | `drip`: 8 of 757 joiners ready with under half the network; the judge saw nothing, as those fakes were hiding | Crawls get holders only (`737f05e`); then the least of 770 knew 94% |
| "Only a seed confirms" left an old disk with dead seeds refusing for ever | Found by reading | Its saved size confirms it (`6bb810c`) |
| Forwarded nodes learned their address only while serving, and nobody could serve without them | 340 s deadlock with half the nodes forwarded | Learn it at half the required reach (`e4c28ed`) |

## The silent seed

A node with an empty disk and no `min-prefixes` hears from some seeds and not from others. "One dead seed, the rest honest" and "one paused honest seed, the rest hostile" look the same.

| Wait | Cost |
|---|---|
| 12 s | Any short outage of the honest seed eclipses the newcomer. |
| For ever | One dead or sulking seed stops every newcomer. That breaks the 60 s promise, and the rule that a node joins when one seed returns. |
| **50 s from the start** | A dead seed delays a first start to about 55 s. An honest seed that is out for longer still eclipses it. |

At first the wait also ended once the honest seed had answered at all. If the honest network then fell silent, a hostile seed's crawl made the node ready after 13 s, at 89 to 100% hostile.
We had left that, since waiting on every unreliable seed lets any liar hold a newcomer for 50 s. That was the wrong way round: a fault may cost time. Since `462f4af` there is one rule,
in place of five guards: **wait for every seed that is not matched**. Among liars at 3,000 nodes, a newcomer without `min-prefixes` now starts in 53 s, where it took about 20.

A large network does not pay that. The memory holds 65,535 prefixes, so attackers in a tenth of any network that we support hold at most 6,554. A node that reaches 8,191 has met honest ones, whatever its seeds say.

**What is left can't be fixed.** Take two newcomers, each with one seed that answers and seven that stay silent. The first one's seed is honest, and the silent ones are hostile: it must serve, since one honest
seed in eight is to be enough. The second one's seed is hostile, and leads to attackers who behave as a small honest network would. Both get the same packets, so both do the same thing.
We weighed three ways round it:

| Rule | Why not |
|---|---|
| Refuse for ever without `min-prefixes` while a seed is unmatched | One silent hostile seed stops every such newcomer. So does one dead seed: after a quarter of the nodes leave, nine newcomers in ten have one. |
| Refuse for ever only when a lie or a flood has been seen | It beats our attackers, and no real one, who would behave. |
| Require a majority of seeds to be matched | Seven of eight may be hostile. |

`peersample-lab sim audit/silent-seed.toml` therefore still fails, and is kept as the record of the limit. With `min-prefixes` the same run holds.

## A node that has only lost its disk

The argument above needs the two newcomers to get the same packets. One that restarts at its old address does not: thousands of honest nodes still draw it. We had ignored them, because a challenge proves no address.
In the one-node model, with its honest seed gone for good, it served 100% hostile in 15 runs of 15.

| Option | Verdict |
|---|---|
| Remember challengers | Many are behind a NAT, and would be advertised. |
| Ping them | With the answer, that can be more bytes than a forged challenge. |
| **Answer with a cookie, and pull from one that repeats with it** (`8d67bb0`) | Old nodes already repeat. All 15 started fairly within the minute, with one honest caller a second among 100 hostile ones. |

Only callers in unknown prefixes are followed, each prefix once, so attackers can delay this by no more than their prefixes at 36 a second. It stops after 10 minutes: a second reader showed that a node with one dead seed
would call NATed peers back for ever, and that 1.5 call backs in a million passed for a stranger's. The two filters behind that mistake are now wiped half a period apart.

Callers still prove nothing. With no seed at all, the node serves only if they lead it to 8,191 prefixes. We weighed trusting `min-prefixes` here too, and did not: a stale setting would then turn a refusal into an eclipse.

**One list from a seed is now enough.** A seed had to answer twice, once to lead the crawl and once to name witnesses, so a newcomer whose only seed died in between knew the whole network and never served.
Its last list now stands in for it for a minute.

The node of `seeds-gone` that waited 118 s was not that case. Its log shows no reply from any seed: they were killed with its first packet in their sockets. The judge had allowed for the newcomer's step but not the seed's, and now does.
A reader who had not made that change found the old rule wrong, and the new one looser by those 250 ms only.

## A newcomer inside a split

We had filed this under the limit above, since the newcomer's own packets look the same. But in a split it is not alone with attackers: the honest nodes on its side *know* that they are cut off.
With 5% of the prefixes split off for 100 s at 8,000 nodes, nine newcomers served up to 72% hostile after the heal (`148457f`).

| Rule | Verdict |
|---|---|
| Peers tell their usual size, and the newcomer takes a high quantile | Attackers who are most of an early view could set it to 65,535, and it fades over days. It needs a new field. Not built. |
| Believe any peer that says it is cut off | One attacker stops every newcomer. Not built. |
| **Believe a fifth of a fresh view, twice in a row** (`3c43848`) | None was biased in that run. |

At 50,000 nodes one newcomer in that split still served, 81% hostile (`f6531d7`). Its log showed two causes. Four fifths of its drawn peers were attackers, whose stale lists ended its crawl with only three fifths of its side's honest prefixes
found, so just 21% of its view could warn. And its second view, at 17.5%, was held to the same bar as the first. Now a newcomer that has stopped crawling pulls once a second from a peer that warns, and the second view needs only a seventh.
With a 4% side and 25% churn a minute, which replaces the warners fast, that cut the newcomers who served from 10 and 28 to 8 and 18. The run of 50,000 then held on the same seed (`5fcda73`), which is one run. So the warning narrows the hole, and does not close it.

It failed again on a fresh seed (`729a117`): one newcomer served 68% hostile for 4 s. Its side was a third honest, so its warning hung on one view of 160 coming out over a fifth. But such a node has waited 50 s for its other seeds,
and made a thousand draws meanwhile. If those are four standard errors over a tenth, the first view now needs only a seventh, and is waited for in full. Newcomers that served, of 200 in the one-node model, beside 1,200 hostile prefixes:

| Honest prefixes on its side | 600 | 450 | 380 | 300 | 250 | 200 |
|---|---|---|---|---|---|---|
| One view; on a slow link | 0; 0 | 2; 5 | 24; 43 | 125; 159 | 188; 198 | 200; 200 |
| **And all its draws** | 0; 0 | 0; 0 | 0; 0 | 15; 28 | 86; 171 | 196; 200 |

That was right, and did not cure the run (`48b1d39`). We had guessed the cause from the first half of the node's log. The second half showed that the split healed while its first view was filling: the memory began to grow, which restarted the count,
and the view came out at 31 of 159. It then served for 2 s after its other seeds had answered, because only a seed first heard *while serving* counted as late. The count now stands while a view fills, and a seed is late from when the view was drawn.

A reader then found that a view could lower its own bar, since its draws were counted too; they no longer are. And attackers who show 120 hidden prefixes just before the view is drawn restart the count, which lets 64 newcomers in 200 serve
a side with 300 honest prefixes. Weighing each warning by the memory's size would need no restart, but ghosts could then dilute it. That was not built.

False warnings from a tenth of the prefixes cost nothing more, in 600 starts. From 15%, the 90th percentile of a start with a dead seed goes from 53 s to 113.

A fifth proves itself: either honest nodes say so, or attackers hold a fifth of the view, and refusing is right in both cases. It costs one signed flag. The price is that attackers in over a fifth of the whole
network can keep newcomers out, where before they would only have been sampled in proportion. A side whose honest prefixes are under a quarter of the attackers' is still not noticed, and neither is an eclipse.

## A newcomer just before a split

`split-hour` held at 3,000 nodes, and broke fairness at 50,000 (`bf6fc29`, seed 801): four nodes served about 40% hostile at the heal. We had seen one such node before, and guessed that it had joined late, when nobody was left to warn it.
The plan said otherwise. The three that the judge named had started 7 to 9 s *before* the split, on the side without seeds. Such a node draws its first view as the split begins, before any peer can warn it, and learns a usual size that its side can meet.
That side then shrinks, since its newcomers can't join, and "usual" follows it down for an hour. Most of the node's honest peers warn it all that time, but only a first view was ever asked.

| Rule | Verdict |
|---|---|
| Every serving node heeds warnings | It would undo `reset-reach` at the next restart, and let a fifth of the prefixes stop the whole network. Not built. |
| A warning raises the usual size until the node is cut off by its own measure | After a short split the estimate is whole again while the warnings still stand, so the node would refuse for days. Not built. |
| Heed them for the first minute, in every view | It also holds back nodes that noticed the split themselves: the slowest heal of `tessellate` at 4,000 nodes went from 19.7 s to 26.5. |
| Heed them for the first minute, if they outlast a view, and keep the size as an aged one (`5cbe7a6`) | The heal stays at 19.7 s. But a second reader showed that the size still vouched for the side: on a slow link 8 first views of 8 were over half hostile after the heal, and a node whose warners left served only attackers. |
| **The same, and forget the size** (`958d95e`) | 0 of 8, and it refuses without its warners. |

With 400 nodes joining 2,000 in the 15 s before a split of 17 minutes, 41 more nodes refused, and what was served meanwhile fell from 16.3% hostile to 12.3%.
The run of 50,000 then held on the same seed (`958d95e`), with the slowest heal still at 37 s. In it 59,605 nodes refused during the split, against 49,565, and those that served still served 18% hostile.
False warnings from a tenth of the prefixes stopped none of 2,400 nodes in the one-node model. On the larger side of a 30% split they stopped 1 of 150 at 5 draws a second, for 41 s, and none at 20.

Two holes remain. The smallest sides do not keep a fifth of the view for 10 s: beside 1,200 hostile prefixes, 22 of 30 nodes went on serving with 300 honest ones, and none with 380 (13 at 5 draws a second). A lower bar would let attackers stop ready nodes.
And a restart ends the minute. Dating the disk two minutes back closed that, but made its date untrue, and a flag needs a new format.

## Cold starts

When a whole network starts at once under attack, nobody can be fair until most honest nodes are up, and no node can know that by itself. The lab gives the first nodes
`min-prefixes`. A node that starts in the first second therefore waits 35 s or more, whatever the protocol does, so the goal of 30 s applies only to later joiners.

Each node then tracks a growing network. [crawl.md](crawl.md) has what that costs.

## Wrong guesses

- That a frontier should be a fair sample. A newcomer surrounded by liars then re-met the same liars; following *new* prefixes first leads it out.
- That callers help a crawl. Under the flood they are mostly fakes, and left about 40 useful tips in a reply of 194.

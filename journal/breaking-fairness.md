# An attempt to break fairness

A review of the core by someone who had not written it, with each idea tried in the simulator or the core's test harness.
Attackers hold 10% of the prefixes. Every figure is from one run with seed 1. Runs were short, 90 to 200 s unless stated, so a
"worst node" covers less than the promised 5 minutes.

Six ideas broke a promise, and all six were in joining and crawling. The slots resisted all that was tried.
Those crawls, one for each seed, have since been replaced; [the last part](#again-against-the-single-crawl) attacks their successor.

## What worked

### 1. The pump

Gossip is rationed to one pull a second, so a few unchecked lies in each reply were harmless. A crawl made 128 pulls a second, also
took a tenth of each reply unchecked, and an attacker could start one and lead it. A list of 27 live fakes and 9 ghosts looked like
new ground. Then every other reply held one live *bait*, which passed the audit and earned more pulls, and the rest held lies.

| Attack | Before 428cfa9 | With every crawl reply audited |
|---|---|---|
| Ghosts at 5% of 1,000 serving nodes, no hostile seed | 33 nodes refused, 2,817 rounds | none |
| Ghosts from 7 seeds of 8 | 29.8% hostile, a false `cut_off`, a start of 90 s | worst 12.3%, 40 s |
| Poison from 7 seeds of 8, at 20% of nodes | 91 starts over a minute, the slowest 120 s | 40 s |
| `poison-pump`: the same while the honest seed is frozen for 7 s | 7 newcomers biased, the worst **99 to 100% hostile**, for up to a minute | worst 12.0% |

The last was the worst finding. Four dead hosts fill a prefix, an honest host was then no news, and so the honest seed's replies
looked stale. The first three figures on the right are from a trial fix like the one that was taken; the last is from e475b08.

### 2. The pump, retuned

The new audit pinged one tip in 32, each kind of news apart, and forgave one silence in five. So 112 baits (four pings) and 32 ghosts
(one ping) always passed. Baits that hold back their replies stay news for a whole wave. Twelve prefixes that answer pings but decline
every seat are never gossiped, and so can start a crawl at any node. This is `ghost-pump`, here at 3% of 2,000 nodes for 100 s:

| Core | Nodes made to refuse | Oldest handshake |
|---|---|---|
| 04c3209 | 6 | 24.9 s |
| A serving node believes in a larger network only once its draws do | 0 | 25.0 s |
| That, and two pings of each kind where one may be forgiven (178007b) | 0 | 20.5 s |

No audit by sample keeps ghosts out: a list that is half dead passes one ping half of the time. Before the last fix, newcomers began
to serve with up to 4,949 prefixes in memory for 1,780 live, and stayed fair. So the memory's size must not decide by itself that a node refuses.

### 3 to 6. Found in the harness

All are in `internal/core/attack_test.go`, and were fixed in 04c3209.

| Idea | Result | Fix |
|---|---|---|
| Only 12 crawls ran at once. Hostile seeds held them all to the deadline by answering 5 pulls of 12, and the honest seed was never asked. | first view 100% hostile | a crawl for each seed |
| With honest round trips of 3.25 s, the first view was served by the clock, when only attackers had answered. | first view 100% hostile | wait for a full view, or for the slowest reply |
| A fake in the newcomer's own /16 spent that prefix's quota at the honest seed, with 1,000 pulls a second. | first rounds 100% hostile | a quota for each subnet, and a longer wait for silent seeds |
| A crawl sent four full-size pulls to any host that was named. | a list of 40 bytes drew 5,004 | one pull to a silent subnet, then pings |

At 500 nodes for 150 s, one third party received:

| | Before | After |
|---|---|---|
| `cannon` tactic, no flood | 27 KB/s | 26 KB/s |
| Pumped at serving nodes | 1,841 KB/s | 0.3 KB/s (that lure no longer starts a crawl) |
| `cannon-pump`: pumped by 7 seeds of 8, through a cold start | 2,809 KB/s | 327 KB/s, about 90 KB for each join |

## What did not work

| Idea | Result |
|---|---|
| `revolve`. A silent ghost frees its cell, the slot that passed it up still prefers that cell, and the next new prefix is put there. A fake can be forgotten at will, by begging and then ignoring the challenge. | Real but small: mean 10.3% against 10.0% at 2,000 nodes, worst 12.2% against 11.7%. With 20% churn, 10.2%. At 150 and 400 nodes for 6 minutes, 9.9%. Honest gossip probably brings the prefix back before it can choose its moment. |
| `revolve` with the pump, for more ghosts to pass up | worst 11.0% at 1,500 nodes |
| `flicker` with the pump, to make the reach noisy and then drop it | no refusal at 1,500 nodes |
| `sulk`: seeds silent until just before the newcomer gives up, then pumping | slowest start 55.7 s. It keeps the promise, but misses the goal of 30 s. |
| Duplicated, late and spoilt packets, false demands for cookies, random flags, pauses and changing seeds, for 5 minutes (`chaos_test.go`) | no panic and no stale peer; no slot, request, audit or crawl stayed stuck |

## Reasoned, not measured

- **Stalling.** A challenge that comes one tenure after another may be for the same slot, and a fake that stalls it prolongs its
  predecessor. Five slots reseed in each step, so the guess is right about one time in four. That would earn about one point.
- **Raising the usual reach.** Only answered draws count, weighted by the memory's size, so ghosts add noise but no bias. Going silent
  removes a tenth, and the threshold is a third.
- **Guests and keys.** A guest takes a sample of its own prefix only, and a repeated key costs only its owner.

## Left open

- `revolve` should gain more in a large network, where gossip is slower to bring a prefix back and more draws meet dead prefixes.
  It was not run above 2,000 nodes. If it matters, a slot should not prefer a cell that its own failed draw has emptied.
- The pumps need a large supply of baits. At the 125 nodes of the test suite, `poison-pump` did not break even the old core. Run these
  scenarios at their own size after any change to crawls or audits.
- A fake that holds a hundred subnets of the newcomer's /16 should still be able to use up a seed's reserve.
- No new way was found to keep an honest node unsampled. That had the least effort, and `crowd` and `neighbours` were not varied.

## Again, against the single crawl

The old pumps were harmless to the crawl of 462f4af (joins of 7 s under `ghost-pump`), which showed only that they were tuned to other rules.
Simulating thousands of nodes to attack one is slow, so `internal/core/siege_test.go` puts one real node in a model of the network. A run takes
some 20 ms at 12,000 prefixes, so tactics could be searched for. The model has no loss and no churn. Unless stated, 7 seeds of 8 are hostile, the
node has no `min-prefixes`, and a share is that of its first 8 s.

### What worked

| Idea | Result | Outcome |
|---|---|---|
| **Shadow.** Anyone can pull the honest seed. Fill just the 160 prefixes that it names with dead hosts: its list is then no news, and it is matched. | With the seed 2 to 7 s late, up to 10 starts of 10 were 99% hostile, and most stayed so for the minute watched. | Witnesses (ec24700) |
| **Mirror.** Pass on the seed's real list, six tips at a time, which starts no crawl. | With the seed 7 s late, 10 of 10 were 74 to 91% hostile. | The same |
| **Drain.** Stale lists end the crawl, and the seed is matched on its own earlier list. Found by the old `poison-pump`. | Two joiners drew 32% for 10 s, in one simulation of five at 600 nodes. The model never showed it. | The same, and only drawn peers' lists cost credit |
| **Waves.** All lists in flight share 16 baits, which hold back their replies. A list was then credited for its ghosts, and failing cost nothing. | Starts of up to 80 s in the model, even with a good disk; 112 s in the simulator. | A bait vouches once (ec24700) |
| **Seeds in turn.** Each silent seed got 4 s when it first answered. | Starts of 77 s. | Only before the wait ends (ec24700) |
| A disk from when the network was a tenth of its size vouched for the attackers alone. | With the seed 7 s late, 10 of 10 were 90% hostile. | A week-old disk vouches for nothing (ec24700) |
| In its first 4 s a node could not be deaf, since no try had ended. Fill an old disk's free places in that time. | At 40 and 60 prefixes, up to 35% hostile, and a start of 69 s. | It waits for those tries (4986f3b) |
| A `min-prefixes` under the attackers' number shortens the wait for seeds from 50 s to 16 s. | With the seed 25 s late, 10 of 10 were 100% hostile. | A stated limit. A test on the memory's size failed: attackers choose how many prefixes to show. |

The first two have one cause: the node tested itself on a list that attackers could read first.

### What did not work

- Holding a crawl's pulls open to keep honest leads out, and releasing them together to use up its credit: no unfair start in over 2,000 runs.
  One honest list gives three leads, and those multiply faster than stale lists can be spent.
- Making a serving node refuse, with waves and with seeds that answer late: none in 5 minutes, at 10 to 12,000 prefixes and 5, 20 and 80 draws a second.
  At 12,000 prefixes and 20 draws, waves raised its packets from 23 a second to 45 before the fixes, and to 30 after.
- Saving all baits for the end of the 50 s wait: the slowest start took 56 s.

### The retuned pumps

Both sets against ec24700: 600 nodes, 170 s, seed 11, each with its own scenario file.

| Scenario | Slowest later join, old and new | Sent to dead addresses, old and new |
|---|---|---|
| `ghost-pump` | 10.3 s, 54.1 s | 0, 21 MB |
| `poison-pump` | 52.8 s, 52.8 s | 8 MB, 52 MB |
| `cannon-pump` | 15.7 s, 52.9 s | to the third party: 13 KB/s, 77 KB/s |
| `sulk` | 55.2 s, 56.7 s | 0.2 MB, 18 MB |

`ghost-pump` and `sulk` pay for their baits with samples: the worst node draws 4% from them, not 10%. A first version of the new `poison-pump`
had only waves, and missed the drain that the old one found. So its sly dose keeps the stale lists, and finds it too (36%, in one run of five).

### Left open at 09a3704

- **An old disk and short lists.** A list's first 24 free places are no news, whatever its length. With peers at 5 draws a second, 12,000 prefixes and a disk
  whose honest hosts have left, starts took up to 135 s with `min-prefixes`. Without, they took up to 78 s, and the first minute was about 15% hostile.
  Scaling the 24 with the list's length gave 63 s and 43 s.
- `cannon-pump` draws 149 KB/s at 2,000 nodes. Retries of lost hosts are not the cause; draws probably are.
- Reasoned only: an honest seed that is not yet serving names its latest finds first, and attackers can be most of those.
- Guests and newcomers were only read. A guest still takes a sample of its own prefix alone.

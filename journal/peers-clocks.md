# Peers tell a node that it was frozen

It supersedes the leaping clock of [frozen-machine-serves-stale](bugs/open/frozen-machine-serves-stale.md).

## Problem

A virtual machine's clocks can both stand still while it is frozen. At 9d205b9b such a node dealt stale peers for up to 26.5 s, unless its date was set afterwards. And a date that was set counted as a pause of that length, though it is far more often a mere correction. That guess made the node's clock leap, which bred three more wrong answers.

Nothing on the machine can tell a freeze from a correction, or see a freeze that no date follows. Peers can, so each Answer now states a clock.

## Where the facts go

An Answer may not outgrow its Challenge, 0.8.2 takes only Challenges of 214 bytes, and a service key of 64 bytes leaves an Answer none to spare. These were weighed on paper; only the last was built.

| Place | Why not |
|---|---|
| A trailer, where there is room | None beside a long service key or a full path. A flood fills the path, so attackers could silence honest statements |
| One more step of the signed path | Halves the challenges that share a signature, and fails beside keys of over 48 bytes |
| Half of the returned token | Leaves 64 bits to guess, which would do. But every checker that matches an Answer to its Challenge would have to change, the lab's judge included |
| Lists, which have room | One a second is too slow, and their senders are no fair sample |
| **The header's mark of the network** | 6 bytes that an Answer never needed. Its only cost is that another network's Answer is counted as unrequested |

The facts are not signed, since whoever can change one has the token, and could answer with its own key. So they may differ between callers who share a signature. Any condition on a fact, such as the unit of a size, goes in the Challenge, which has 60 bytes of padding.

## The rule

| Option | Verdict |
|---|---|
| The median of peers' *dates*, less the node's steady clock (the study's R10) | Needs most dates to be right. A test network on one host steps all its dates at once, and each node would then stop. And if a leap of the median stops the node, attackers need only be most of one short window |
| A clock that the network agrees on | Survives steps, but drifts under attack, and a split gives two |
| Challenge each seated peer again | 420 challenges, and a wait of 4 s so that speed buys nothing: 12% of the rounds, at a step every 32 s |
| Back-date the proofs by a small step, and ask only after a large one | Costs nothing at small steps, but is two rules, and every holder of a time would have to follow |
| **Compare each peer's clock with its own earlier statement** | No date has to be right. The median only begins a check, so it may be keen and wrong |

The stated clock starts from the date and never leaps. Starting from the date is what lets first contacts be compared at all.

Two drafts fell to arithmetic before they ran:

- *A third of the witnesses clears the node.* That is about 150 ms sooner, but attackers in 14% of the draws then hide a freeze once in 75 checks. At over half it is once in 230,000, and they fail a check once in 34,000.
- *Six of the last eight answers begin a check.* A step's draws leave together, so attackers who answer first or last make such a row at will once a node draws 60 a second. Draws are now counted by the second of their challenge.

## Figures

From `go test ./internal/node/protocol/core -v -run 'WasFrozen|StepOfTheDate|AttackersClocks'`, at 7e2a12a6. The model steps every 250 ms, and its peers hold a challenge for up to 500 ms. Attackers in a tenth state the victim's own clock, which hides a freeze best.

| | 9d205b9b | Now, among 150 and 5,000 prefixes |
|---|---|---|
| Stale peers after a freeze that no date follows | 26.5 s | 1.9 and 2.1 s; 3 s at most of 12 seeds |
| The same where a third of the dates are hours off | 26.5 s | 1.9 and 2.2 s |
| The same where a fifth of the peers state no clock | 26.5 s | 2.4 and 2.6 s; 3.75 s at most |
| Stale peers if the date is set at the thaw | None | None |
| A step of the date by over 8 s | A new proof | 1.0 s, and no proof |
| A step of 1.5 to 8 s | The clock leaps | 1.0 s |
| Challenges a second while attackers' clocks leap | 20 and 24 | 20 and 24 |
| The same where every date is wrong | 20 and 24 | 24 and 28 |

In 200 node-minutes of lying clocks, with an eighth of the network lost, no node was stopped.

A second reader stopped one of 24 real daemons, with all its clocks set back by the pause. After a silent 45 s it returned a dead peer for 1.0 to 1.6 s, and none if its date was set at the thaw. With steps of +4 s, +1 h and -4 s every 32 s, all 512 calls of `Sample` were served, and 500, 499 and 512 polls.

The reader also found a hole. With four witnesses kept of each second, a freeze in a proof's first 3 s went unnoticed, and a peer that was dead for 45 s was dealt 12 s after the thaw. Keeping twelve of each only narrowed it: 19 of 120 freezes in a proof's first 2.5 s still passed. So the draws that make the first 24 witnesses are now no part of a proof, and none of 120 passes (`TestAFreezeEarlyInAProofIsNoticed`). That has a price, which finer periods than a second could cut:

| Mean of 8 seeds, among 24, 600 and 12,000 prefixes | Without that bar | With it, and 12 witnesses a second | **With 24** |
|---|---|---|---|
| A join | 8.3, 9.8, 13.4 s | 9.5, 10.5, 13.4 s | 9.5, 9.8, 13.4 s |
| A restart | 7.5, 7.5, 7.3 s | 9.0, 9.0, 9.1 s | 8.0, 8.7, 8.1 s |

The periods are now 250 ms, and [the bar costs one step](quick-starts.md#what-each-part-gains).

Taking the first 24 *answers* for the witnesses would cost less. But attackers answer first, and could then fail every start of a node on a slow link.

Fresh seeds showed two more flaws:

- A silent witness counted against the node, so for some seconds a sudden loss added to the attackers' say. With a quarter lost and scattered dates, 11 of 40 nodes stopped. Up to half may now abstain, unless the host has seen a sign, and none of 240 stops (`TestASuddenLossGivesAttackersClocksNoMoreSay`).
- Where a fifth of the peers state no clock, about one check in 400 wrongly clears a node. The next came 4 s later, so stale peers lasted 7.25 s. It now comes after 2 s, and a network in which every date is wrong pays 7 challenges a second, not 4.

## What is left

- Until its peers have answered, a node is in the very state that it would have without the freeze. No rule can end that first moment.
- A freeze of under about 2.5 s, [and the round trip](unseen-freezes.md), may pass, since a peer may read a challenge 750 ms late. A peer is dealt for 26.5 s at most, so it is still under 30 s old when it is returned.
- A silent freeze of 3 s costs a whole new proof, about 11 s, though no peer is yet too old.
- Where most peers state no clock, as before 0.9, only a step of the date is a sign, and it costs a new proof. At a step every 32 s that is 34 to 40% of the rounds, where 0.8.2 lost none. Steps of up to 8 s are [now added to ages](making-up.md#steps-of-up-to-8-s-are-added-to-ages) instead.

## A later reading, on daemons

Another reader froze six of 60 daemons at a time, with both clocks set back by the pause. A peer is stale if its age reaches back to before the thaw.

| Freeze | Stale peers at 7b3a4410 | With quick starts and the older witnesses |
|---|---|---|
| The date is set at the thaw: 2 to 32 s, in a start too (11 and 9 cases) | None | None |
| Silent, 3 to 32 s | 1.1 to 1.9 s | 1.4 to 1.6 s |
| Silent, 0.3 to 6.5 s after a restart (8 each) | None | None up to 2 s. Later it serves already: 1.1 to 1.6 s |
| Silent, 0.2 to 4 s after another was noticed (6 each) | None | None up to 0.8 s, then 0.9 to 1.4 s |
| Silent, while 18 of the 60 leave (4 each) | 1.6 to 2.1 s, and once **5.4** | 1.6 to 2.1 s |
| Silent, while 32 leave | **4.6 to 5.4 s** | Not run |

The bar and the abstentions held. The reading found three things.

- **Short freezes added up unseen.** Witnesses were 11 s old, and a proof lasts 26.5. So freezes of 1.2 s, 12.5 s apart, passed every check, on six seeds of six. Witnesses now reach back 28 s (`TestShortFreezesDoNotAddUpUnseen`). The price is that they stay silent for that long after a loss, in which a step of the date more often costs a new proof.
- **If half of the witnesses are gone or were frozen too, the verdict waits for their last try.** The README now says 6 s for that. The node could refuse as soon as nine are ahead. But where dates are scattered, attackers in a tenth would then stop it for a moment in one check of 3,000, against one in a million.
- The first quick starts drew nothing for 2.75 s before they served, and only draws notice a freeze. They now keep the usual pace.

### Why a sign still changes the rule

A witness can be surely ahead, surely in step, or neither: silent, slow, or without a clock. The last kind must count against the node after a sign, or a stale peer could pass. Without a sign it must not, or attackers could stop the node. Three single rules were weighed on paper:

| One rule | Fault |
|---|---|
| Whoever leaves it open takes the host's word | With a third gone, attackers hide a silent freeze from about half of the checks |
| Whoever leaves it open abstains, up to half | Attackers need 7 of 24 to hide a freeze after a sign, if half are gone. On a slow link they stop the node |
| Nine witnesses that are ahead count as a sign | The stops above |

So the two burdens of proof stay.

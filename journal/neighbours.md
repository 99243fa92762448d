# Lasting neighbours

## The problem

A chain spreads blocks over a few long connections, and that is where a victim is eclipsed. An application that picks those from our samples, and keeps each until it leaves, ends with attackers, since they never leave. In a model, eight such neighbours were 24% hostile after an hour and 69% after six, while slots that rank prefixes under a secret stayed at 10%. The run below shows the same with the real node: 91% in a day's last quarter, from samples that were 10.1% hostile.

The requirement was a mean within a point of the attackers' share of prefixes, over a day of the full churn and attack, with no drift.

## The choice

Whatever favours a holder favours those who never leave. So a slot's holder is a function of its seed and of who answers now: the best-ranked live prefix that no earlier slot has. Every better prefix is asked again for as long as the memory has it.

One real node kept 64 slots among 50,000 scripted ones, under the lab's attackers (70471646; [the method](earlier-figures.md#lasting-neighbours-as-of-091)). Hostile shares:

| Rule | Node-days | Hours 0 to 6 | 6 to 12 | 12 to 18 | 18 to 24 | The day | Dials an hour |
|---|---|---|---|---|---|---|---|
| Keep a sample until it leaves | 20 | 47.1% | 79.3% | 88.2% | 90.9% | 76.4% | |
| New seeds in turn, but a live holder stays until then (2db9797d) | 3 | 14.7% | 15.8% | 14.7% | 17.0% | 15.6% | 161 |
| **A better prefix takes the slot too** | 20 | 9.6% | 10.0% | 10.2% | 10.2% | 10.0% | 221 |

So new seeds alone end the drift, and giving way removes the other 5.6 points, for 37% more dials. The last row's quarters have a standard error of 0.34 points, so its rise is within chance. No state outlasts a seed's 64 minutes.

The scripted lists decide how soon the node hears of a new prefix, so they could flatter it. As a check, all 200 real nodes of a `tessellate` kept 16 slots for 80 minutes, with 18 of 178 prefixes hostile (10.1%). Its quarters had 10.5, 10.5, 10.0 and 10.4%. Samples had 10.2%, and every promise held. Full memories of 50,000 real nodes were not run: a day of them would take a core-month.

## Attackers who keep only their winners

A peer knows that it is a neighbour. Attackers who give up all other prefixes keep their slots at one victim, with six prefixes in place of 1,200. They gain none, and have lost all within 64 minutes.

They gain if they trade the losers for fresh prefixes, since a seed then ranks every prefix that they have had in its life. With t trades in a seed's life, a tenth of the live prefixes gets a mean of 1 − (9/t) ln(1 + t/10). These runs had 5,400 honest prefixes and 600 hostile ones at a time, and the victim heard of each fresh one at once.

| Each is traded once in | A day | 6 hours | An hour | 10 minutes |
|---|---|---|---|---|
| Computed | 10.2% | 10.8% | 14.5% | 30.4% |
| One node for a day (± 0.8 to 1.2) | 8.7% | 11.7% | 14.7% | 30.5% |
| Seeds that last for ever, over 12 hours: computed; one run (± 5) | | 19%; 10% | 45%; 32% | |

Shorter seeds would lower the gain, at the price of more dials. Churn already ends a connection in about half an hour, so at 64 minutes new seeds cause 60 of the 221.

## Smaller decisions

- **A call is judged 5 s after it began.** Seating a prefix on its answer would make the first neighbours the attackers.
- **A holder gets two calls,** of four tries each, from 15 s after its last. With a fifth of honest exchanges lost, eight slots changed only at their eight turns.
- **A halt freezes the set,** silent holders too. The first plan dropped those, to keep "verified" strict. But then a flood of the UDP port alone would have the application close its honest connections and keep the hostile ones. The refusal marks the set until all are verified again.
- **It writes nothing to the memory, and takes nothing from the view.** A silent neighbour is thus not forgotten sooner, and a peer learns nothing of samples. Reusing the view's answers would have saved a few challenges in small networks.
- **The quota's lot comes from the seed,** so an AS has its cap as in a draw. A cloud with 2,875 prefixes beside 1,000 got 0.7 to 3.1% on six seeds, where its cap is 2%, after a map came to a node whose slots it mostly held.
- **Standby counts.** Such a node can gossip, and passing it over would raise the attackers' share.
- **Seeds are not saved.** The disk holds no secret of the protocol, so a restart is one more fair draw.
- **Each event is the whole set.** A queue of changes would need a bound and a rule for overflow. A reader looks every 750 ms instead, and a slow one gets the latest.
- **Those who dial in get no rule.** At full size 1,200 hostile prefixes can dial a node, against about eight honest ones.

## Filling among the dead

The manual promised neighbours within 15 s, and [the fault check](fault-check.md#short-steps-neighbours-and-every-node-at-20-rounds) saw 15.7. A slot called one prefix at a time, so each silent one cost it 5 s. Now an empty slot also has its next two called, with what is left of the pass's eight searches. That is done after all slots have chosen, and so moves no share. These are the seconds until all slots were full among 1,000 prefixes, as the median and the slowest of 20 runs.

| Slots | Dead in the memory | Before | After |
|---|---|---|---|
| 8 | 5% | 6; 16 | 6; 7 |
| 8 | 25% | 11; 21 | 7; 11 |
| 16 | 25% | | 9; 15 |
| 64 | 10% | 16; 33 | 16; 21 |
| 64 | 25% | 22; 33 | 17; 19 |

With 64 slots the eight searches are the limit. They suit a thin link, so they stay, and the manual now says about 20 s for so many.

## Wrong guesses

- "The view's ranking can be reused." It goes by places in the memory, which change as prefixes come and go. A slot has to hash every prefix.
- "A holder must be in the memory." One unanswered draw forgets a prefix. Among 12 nodes, a cut so removed up to three neighbours in the 4.5 s before the halt, in four runs of ten. A holder now stays a candidate while it answers.

## Cost

Among 12,000 prefixes, 64 slots took 0.094% of a core if each ranked the memory every 30 s, and 0.049% at once a minute, without the handshakes. Over half is SipHash. By arithmetic the longer wait for new honest prefixes costs under 0.1 point. They send 6.2 challenges a second, repeats included, which is 1.3 KB. A node that does not ask has one nil check in each step, and draws no random number more.

A link that carries 28 packets a second served with 8 slots, but refused 80% of the time with 64. At 32 a second it served with 64. Samples stayed at 10% in all of these.

## A second reading

**A cloud passed its cap by showing its prefixes in turn.** Beside 1,000 honest prefixes it showed 20 fresh ones every 70 s, and kept those that won. With a cap of 2%, it held up to 3 or 4 of 16 slots on four seeds of five, and 10 of 64 on one. The quota counts what an AS shows at one time, but a seed ranks all that it shows in 64 minutes. So the attack does not need a forgotten holder's freedom from the quota.

An AS that the map knows now has at most one of the first eight slots, two of the first 16, and so on. That goes by the holders themselves, forgotten or not, so one cloud can't eclipse a node. It is weaker than the cap: a cloud can still reach an eighth. By arithmetic, an honest AS at its cap loses 7% of its due among eight slots. With half of the honest weight in such ASes, others' 10% would become 10.3%.

Two rules that come nearer the cap were reasoned about, and not built:

- **One slot for each AS.** Among 64 slots an honest AS at its cap would lose over 40% of its due, which would raise attackers who are spread over many ASes to about 12.5%.
- **Rank an AS's tickets, and deal them to its prefixes.** Rotation would then gain nothing. But an attacker with one prefix in an AS could name dead ones there until a winning ticket fell to it, and names cost nothing.

## A third reading

One simulated node among 3,000 prefixes kept 64 slots. Shares count only the time without a refusal. One node's share has a standard deviation of 4 points, so the mean of 60 seeds has one of 0.55. A seed of a first trial had 20% when calm and 30% in the loss, and none of the 60 had over 23%.

| Case | Seeds | Result |
|---|---|---|
| Calm | 60 | 9.7% hostile. |
| A quarter is lost for 10 minutes | 60 | 12.8%, where 13.3% of the live prefixes are hostile. |
| All honest prefixes are cut off for 12 s, within 4 s of each return to service | 60 | 11.2%. Honest holders miss calls before each halt, and hostile ones don't. |
| Each step is up to 0.6 s late, a tenth of exchanges are lost, and peers leave | 6 | No `catching_up`. The oldest proof was 25.25 s old. |
| A third of the prefixes are IPv6 | 6 | They hold 36% of the slots. |

## Calls end with a halt

The 11.2% hid a worse fault. A holder missed one call just before a halt and the other just before the next, so twelve such cuts replaced 57 to 61 of 64 neighbours, on five seeds. That is every honest one.

A halt now ends each call and forgets each miss. The same cuts then replace 4, which are the slots' own turns. The next figures are of 30 seeds, with 15 minutes of such cuts among 3,000 prefixes.

| Prefixes cut off | Hostile, before; after | Neighbours replaced | Time in `catching_up` |
|---|---|---|---|
| 90% | 10.1%; 9.3% | 215; 14 | 5.6%; 8.0% |
| 40% | 10.4%; 9.4% | 315; 68 | 3.4%; 10.4% |

So the fault costs time now: a holder that was kept must be verified before the refusal ends. In a cut that the node serves through, a holder that misses two calls still loses its slot until it is called again.

## A second reading of the halt and the scouts

Neither gave attackers anything that could be measured, among 1,000 prefixes.

- **Silence while 16 slots fill.** All honest prefixes were cut off for 2 to 12 s, on ten seeds. The node halts before a call ends, so attackers had 7 to 8% with scouts and without. With 30, 45 and 60% cut off for 12 s, on 40 seeds, they had up to 16, 16 and 20% with scouts, and 16, 14 and 19% without. That had gone 40 s after the cut began.
- **A cut at each return to service,** for 15 minutes, on six seeds. No spell lasts the 5 s of a call, so the slots freeze: no new holder enters, not even at its turn, and a dead one stays. But those are the holders from before the attack, and the dead one came without a refusal only for its first 15.5 s. The price is that neighbours were refused nearly throughout, while rounds were served for a third of the time.

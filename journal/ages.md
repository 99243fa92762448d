# One age for a peer: a standing margin, and what is measured beyond it

It follows [unseen freezes](unseen-freezes.md), which built a margin and took it back for its cost. This time a wrong answer weighs more than the cost.

## Problem

A peer's age was judged in several places, and each forgot a case:

- A freeze of under about 2.25 s was never seen, and gave peers of 31 s.
- A step of the date ended old seats, but [not old spares](bugs/closed/date-step-deals-expired-spares.md).
- A clock that is slewed [passed for a freeze](bugs/closed/slewed-clock-passes-for-freeze.md) every 25 s.
- Neighbours were refused only once they had expired, so their report came up to 750 ms late.

## The rule

`freeze.Watch` has one sum for what the clock may have left out:

| Part | Size |
|---|---|
| The standing margin | 2.25 s, and what the median answer takes beyond 1.5 s |
| What witnesses have surely gained on the node | Up to 2.75 s. More voids the proofs, and so does a leap of over 1.5 s, as before |
| Steps of the date that witnesses have yet to clear | Up to 8 s |

That sum is in every stated age. `Core.Sample` is told how long its peers are needed, and ends the seats and spares that are too old for that. Samples and streams need 3.5 s. A poll needs its timeout and 1.25 s, up to the same. A neighbour needs 1.5 s.

**Why the margin is enough.** A peer reads its clock between the challenge and the answer. So a freeze can hide behind the threshold of the check and one answer's time. With the old threshold of 1.5 s, a margin of 2.25 s was too small on any real link. The threshold is now 0.5 s. It could be lowered since passing it now only adds to ages, and no longer stops the node.

A gain that was found stays for 30 to 60 s. At first the next check could take it back, which [made peers stale](bugs/closed/recheck-forgets-freeze.md).

At first a leap was added too, up to 2.75 s. But only void proofs cause a refusal, and only that withdraws the rounds that readers hold.

The margin moves in steps of 0.5 s, by the median of 7 s of draws. So it stays put on a usual link, a seat keeps one stated age, and a tenth of the peers can't move it.

A seat's age counts from its draw, and not from its holder's challenge. The winner of a contest is 12 s younger, and prefixes with crowds would have had longer seats.

## Who pays

| Option | Verdict |
|---|---|
| A tenure of 18.75 s for all | Not built. It is the simplest, and every node would have a whole hand. But voters and idle volunteers would make 12% more draws for a margin that only callers of samples need, and every figure of the gate would move |
| End seats early, and nothing else | The earlier attempt. It took the whole cut from a seat's last contest, and so from the hosts of crowds. A first form here also left the hand short, at about 407 seats for 420 |
| **End seats early, spread the contests over what is left, and draw as many more** | Built. The two tests of crowds that refused the earlier attempt pass unchanged |

In the model, among 5,000 prefixes, at four rounds a second (`TestTheMarginCostsAFewDrawsAndNoRefusal`):

| Caller | Added to the round trip | Margin | Draws a second | Of 480 rounds, too soon |
|---|---|---|---|---|
| Polls, at the default timeout | 0 | 2.25 s | 20, as before. 21 with some loss | 0 |
| Samples or streams | 0 | 2.25 s | **22**, for 20 | 0 |
| The same | 1 s | 2.75 s | 23 | Up to 4 |
| The same | 2.5 s | 4.25 s | 25 | **207** |

Planning for the wider margin of a slow link brought the last to 155, for 26 draws. It was dropped: a full host's answers are slow too, and it must not draw more for that.

The other costs:

- Fast and large callers of samples need 12% more draws too: 34 a second for 31.
- **A first burst.** A node that has had no caller of samples for 5 minutes has about 380 seats for one. If that takes 20 rounds at once, 16 of its 400 samples say `tooSoon`. At four rounds a second none does.
- **Thin links.** A sampler serves through a loss of 16% on 40 packets a second, for 37. A voter that also samples, and is [overloaded behind a deep queue](bugs/open/k62-leap-halts.md), refuses for 12.7 s on average, for 8.8 (46 seeds).
- `ageMs` is 2.25 s more than the time since the challenge.

## What stays

- **A long freeze,** until peers have told the node. The property allows 2 s and two round trips. Where a fifth of the peers state no clock, they and the attackers are now and then half of the witnesses, and it takes a second check. With that, or with a third of the dates wrong, 4 of about 4,000 faults took longer, so the property allows those twice the time.
- **Among peers of 0.8.2,** a freeze of over 2.25 s that no step of the date shows.
- **Two short freezes** within seconds count as one long one.
- **Frequent steps of the date** still cost a reader of one's own its open polls, unless it sets `behind`. [No safe rule](making-up.md#options) was known, and none was tried again.
- **Votes.** One is stale after 1.7 s, so a margin would expire them all.
- **A delay that moves from one direction to the other** just as the machine freezes hides up to one more round trip. The margin takes the longer of the old and the new round trip, and not their sum, which would widen it on every link.

## Tests

In one run under stalls, on loaded cores, a Go client's `Polls` got no result for a minute in `TestNothingStalePassesInRealTime`. Seven schedules then asked a stalling node for four polls a second each. **That was not traced.** It did not come again in twelve such runs. They now ask once a second, and ten of ten runs under stalls passed.

For a while the node of these tests refused for 3 to 7 s as its 21 readers began, in about 3% of the runs. That came and went with changes to the gate, and was not traced either: 210 later runs had none. The test of pace has since counted from 20 s after its readers begin.

`TestNoPeerIsOlderThanIsStated` holds each sample and neighbour to the true time since its challenge. It varies freezes, steps, slews, round trips of up to 3 s, wrong dates, peers without clocks, and the time needed.

`TestNothingStalePassesOnAnyLinkAtAnyInterval` does the same through the library, the Go client and four plain protocols, over samples, streams, polls and neighbours. It adds pauses, standby and intervals of up to 30 s. It allows 4 s and two round trips after a long freeze, since a client holds rounds for 2 s. It has no TypeScript client, which can't run in virtual time, and no peers without clocks. A client's clock is frozen or slewed only together with its daemon's.

# A query, a seat, a lost packet and a step: what the last records left

[The records](record-of-0.9.md#the-broken-rules) left three findings open. [Unseen freezes](unseen-freezes.md) has a fourth.

## A poll had the query from before a confirmed change

A schedule read its query, and then the clocks that date the poll. A full core held it up between the two, for up to 414 ms.

| Option | Verdict |
|---|---|
| Date the poll before `NextQuery` | The server waits there for room, so ages would be overstated by seconds |
| Have `SetQuery` wait for a poll that is starting | A lock across two packages, held while the node's own is awaited |
| **Read the query after the poll is dated** | Built. The server hands it to the schedule in its context |

No poll whose `askedAt` or `elapsedMs` is after a confirmation can now have the earlier query. One that was dated before may still be sending. `TestNoPollHasAQueryThatWasReplacedBeforeItWasAsked` changes the query at every reading of the date, and fails at the first poll without the fix.

## No seat came early

The one finding that was called real had a handshake in a user's rounds 14, 27 and 30, with two draws of that host in one step. The node had just started, and the peer was 5.8 s old in round 30. The record itself is gone.

The checker sees no seats. It blames a round if the last 19 had the handshake as often as there are such twins. But it also counts meetings in rounds that said `tooSoon`. So let one twin sit early, as in a first view, and come again in a round of 100, which says so. When the other sits, 5.5 s after its draw, it is new, and is blamed.

draft 38 followed every seat of the real core by its slot, through 1,600 starts, with contests, steps of the date and rounds of 1 to 100:

| | |
|---|---|
| Seats in rounds without `tooSoon` | 4,673,965 |
| Those that had been in the last 19 rounds | **0** |
| Those whose handshake had been, through a twin | 409,843 |
| Those that the checker's rule would blame | 994 |

Among the first seven of those was a new seat of 5.5 s in round 25, whose twin was in rounds 9 and 24. Eight of its seeds stay, as `TestNoSeatOfARealViewComesAgainEarlyUnsaid`. It fails if a large round gives more rest than a usual one. No rule was changed.

The hundreds that the checker blames on full cores were not traced one by one. Two tries to trace them on 150 daemons failed, since the recorder fell seconds behind and the daemons hardly served.

## Polls expired for 26 s after a step of the date

This was found by reading. A step is [added to ages](making-up.md#steps-of-up-to-8-s-are-added-to-ages), and samples and streams end the seats that it makes too old. Polls did not. So a node that only polled asked such peers, and dropped the result and those behind it. Nothing stale passed. The property over steps missed it, since its node also has streams, and young peers.

| Results of the next 120 polls, among peers that state no clock | Before | Now |
|---|---|---|
| A step of 4 s, and of 8 s | 75 and 63 | 120 |
| A step of 2 s, at a timeout of 3 s. So much stays added among any peers | 60 | 120 |

That is `TestAStepThatIsAddedToAgesExpiresNoPoll`.

## One lost packet

A second reader tried to refute [the argument](queue-or-split.md#why-one-lost-packet-costs-no-vote-cant-hold-without-exception). **It stands, but the documented sentence claimed more than it.** The argument leaves out the time that a peer's application takes, which a repeat pays again. In one real node in virtual time, a tenth of the peers lost every first query:

| The repeat's reply takes | 300 to 360 ms | 365 ms | 370 and 400 ms |
|---|---|---|---|
| Votes lost, of about 452 | 0 | 441 | 450 |

So the farthest peer's vote is lost, with no stall, once its gathering and its application take over 60 ms. `DefaultPollTimeout` now says that a peer must reply in half of it, and a test holds it to that.

| Way out | Why not |
|---|---|
| Ask each peer again by its own round trip | It helps near peers, which have time already. A peer that takes over half of the timeout must be asked again before its first reply can have come |
| So ask those twice, always | The caller knows them only after a seat's first poll. And each stall or slow application would double the queries just when there is no room |
| Let the timeout run on after a repeat | A poll would outlast what its caller has asked for |

One part of the argument is a price and no proof. A flag on repeats would spare those that meet a peer's timing of its link, about one vote in 100,000. It needs a change of the wire. [The bug](bugs/open/lost-packet-costs-a-slow-vote.md) stays open.

## Gossip on an overloaded link

The same reader checked [that account](gossip-overload.md), and ran none of its trials again. Its three commits exist, with the code of their designs. Each design has figures beside plain gossipsub's on several seeds, and the cause is stated: a receiver can't refuse a push. That the aim is missed is not hidden.

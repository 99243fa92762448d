# Seats have no owner

## The problem

In 0.8 a seat belonged to the first user that was dealt it. So the node drew the sum of all users' needs, and had to keep one user's jump in demand from the others: by shares, levels, yielding, lending, borrowing, retiring and a second way of dealing for a pressed node. That was 1,454 lines and 22 bug files. Four fast users cost 122 challenges a second, and 30 usual ones got dependent rounds at the cap of 320.

Nobody needs that. A consensus client needs its own rounds to be independent of each other, and not of another program's.

## The rule

Any user may be dealt any seat, and has its own record. A round takes seats that are new to it, then rested ones, and then the longest rested as too soon. The node draws for its hungriest caller. The users of one caller, which is a `Client` or a name, are dealt different seats.

These are challenges a second among 3,000 prefixes, from `TestRoundsAreIndependentHoweverTheyAreAsked`:

| | 0.8.2 | First prototype | Now |
|---|---|---|---|
| One usual user | 20 | 20 | 20 |
| Four usual users | 81 at most | | 20 |
| Four at 20 rounds a second | 122 | 30 | 30 |
| The same in rounds of 40 | 260 at most | | 61 |
| Four such streams of one `Client` | 122 | 30 | 122 |
| Thirty usual users | 320, dependent | 27 | 27, and 20 once their first rounds are forgotten |
| One that misses half of its rounds | 70 at most | 77 | 66 |
| A round of 20, in `BenchmarkDeal` | 2.3 µs | | 2.1 µs |

The prototype sorted all seats for each round, and kept 20 bytes for each slot and user, which is 200 MB for 1,024 users at the cap. We keep a bit for each slot, and lists of only the seats that a user has met. Its cost for misses came from dropping their peak, which we kept.

## A stream that replaces another

The manual promises that a stream's rounds are independent of those of the stream that it replaces. The node is not told which that is, and the old one may still be open. With owners that came free. The prototype copied the record of the latest stream, so a client with two schedules could get the wrong one, and met 3% too few peers. We weighed these by reasoning, and built only the last:

| | Why not |
|---|---|
| Demand a `Client` for each stream | It breaks programs that follow the manual, and silently. |
| Copy the record of the stream that ended last | A stream that is opened just before the old one ends gets that of the last but one. |
| Start from the union of all the caller's records | It is never wrong, and k streams need only about √k times the seats. But a stream that is reopened each second beside a fast one inherits nearly every seat, and so do brief nameless streams. Their rounds would be marked, where they are not in 0.8. |
| Guess by the request, or by which stream is younger | Each guess leaves a case that is wrong, and unmarked. |
| **The users of one caller get different seats** | Chosen. Such programs get just what they got in 0.8, at the same cost. |

So a little ownership is left, in `kin.go`: a user leaves its elders what they lack of a hand. It covers the methods of one `Client` too, since the Go client replaces a stream's late round by a call of `Sample`. Streams without a name can't be told apart, and so are one caller's.

Three things went wrong on the way:

- Seats that a user borrowed from its kin joined its hand, and later came unmarked to two users. They now stay marked.
- A greedy user's round of 1,000 took the seats that were left for its elder, as a last resort. That is now a loan too.
- Under the floor, kin share seats, or each would have only a part of the margin. A steady user then met every seat at once, and every round of a brief stream was marked. It now leaves a usual view for the successors of those that have ended.

## The prototype's other failure

`TestChallengesToLostCrowdsHoldBackNoDrawThatIsNeeded` failed on 2 of 12 seeds, for none before. Dealing was not the cause. The test loses 25% of 12,000 prefixes with crowds and poor links, where [nodes stop by chance](bugs/closed/chance-stops-at-a-quarter.md), and any change in the use of random numbers picks other nodes. Of 900 seeds, 7 stopped in 0.8.2 and 6 in the prototype. Our first 900 had 17, which we took for a fault of ours. But of 2,400, 25 stopped just before this change and 21 just after it. So about one node in a hundred stops there, and each seeded test that demands full service at 24.5 to 25% fails now and then when the random numbers move. Only [a lower line](laps.md) ends that.

## What it costs

- Callers of one node meet the same peers. Each one's share is as fair, but their luck is shared, so two of them are not two samplers.
- A new `Client` or name for each job was independent of the last job by accident. Now only its first round is.
- The audit took a node's nameless rounds as the measure of chance, since they had seats of their own. They no longer have, which would have hidden any repeat. It now takes other nodes' rounds.
- Among 11 prefixes, a crowd's hosts that only contests seat get about a tenth fewer samples. Our guess is that seats are now dealt earlier in their tenure, before a guest sits. That was not traced.

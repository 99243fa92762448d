# Peers who made a caller give up were dealt again and again

Fixed. Found by a tester of the fixes to rounds. The fix of [poll-independence](poll-independence.md) caused it for calls of `Poll`. It broke the rule that when a peer answers has no effect on how often or when it is dealt.

## How it showed

Among 41 daemons a tenth replied 500 ms late. A client's calls of `Poll` overlapped, and each had a deadline of 300 ms. Of its polls of one peer, 44 to 77% went to that tenth, and 90% of its polls of five held one of them, where chance gives 43%. When they replied promptly again, they had up to 26% of the next 20 samples. One slow peer of 40 was enough to be in 77 to 90% of polls of 20.

## Cause

Every round that nobody saw was taken back, so its peers were soon dealt again. But a peer can keep its round from being seen, by replying late. The same held for the open polls of a schedule that ended, and for a poll of `EachVote` without a vote.

## Fix

A round is taken back only if it would have gone unseen whatever its own peers did.

| An unseen round of | Is taken back |
|---|---|
| `Poll` | Only if the node has not read its socket since the queries left. Reads go by timers. |
| A schedule | Only if its reader has not yet come for it. A reader comes for the oldest poll, or with `EachVote` for all that it finds without a vote. Also if the reader [leaves at an earlier result](given-up-polls-count.md). |
| A stream, `WhenDue`, a paced pipe | As before, since the reader's pace decides. A seat's later holder is now told by its address, since peers can share a key. |

A late peer can still hold up the rounds behind its own, which are then taken back. That is no gain to their peers, since each such round is seen once at most. It can also have a poll of `EachVote` expire, which [prolongs all rests alike](each-vote-stalls-repeat.md), its own too.

The share of the queries that a late tenth gets, among 40 to 600 peers, for rounds of 1 to 20 and 150 to 650 ms of patience:

| Caller | Before | Now, with four seeds |
|---|---|---|
| Overlapping calls of `Poll` | 11 to 29% | 9.1 to 11.0% |
| Schedules that a deadline ends | 9 to 15% | 9.3 to 10.8% |
| The same with `EachVote` | 9 to 15% | 9.2 to 10.6% |
| A reader of `EachVote` that stalls | 9.5 to 11.6% | 9.3 to 10.6% |

Among the daemons, the late tenth is now in at most one point more of the polls than chance gives.

## What was not built

Taking back only the peers that have replied, or only rounds in which several have not. Attackers see which of them a round holds, and could have just the rounds that are rich in them dealt again.

## Test

`TestPeersWhoMakeACallerGiveUpAreAskedAsOftenAsOthers`. The check of a later holder's address has no test.

## Cost

A caller that gives up many polls [meets too few peers in the rest](given-up-polls-count.md).

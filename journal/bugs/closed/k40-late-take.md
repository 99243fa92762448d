# A late `TakeQueries` overrides a later reply

Fixed, since [the last change chooses how a node answers](../../last-change-chooses.md). Found by reading [the revisions](../../revisions.md#left).

## How it showed

By reading: an application gives up `TakeQueries`, and goes over to `SetReply`. If a tunnel delivers the first call late, and its hang-up later still, the node gives no votes for 5 s. None is wrong. A late `StreamPolls` can likewise take its name from a newer stream, whose query `SetQuery` then can't change. The Go client never uses a name twice.

## Cause

Neither call has a revision.

## What 0.8.2 did

A name now returns to the stream that had it when the newer one ends, with any query that was set meanwhile (`TestANameReturnsToTheStreamThatHadIt`). It was lost for good, and is now lost until the hang-up arrives.

A tester found that the name came back at its old revision (537e8901), so that a late `SetQuery` fitted. The streams of a name now share one. Another found that the middle one of three streams took its query with it, if it ended first. Any now hands it down.

A `TakeQueries` may now carry a random number for its caller, and one that rises with each call. `SetReply` may say up to which of them its caller waits no more. The daemon ends those, whether they wait already or come later. The Go client does both. No call that anybody awaits is refused, so a standing reply can still be renewed as a fallback. Among 12 daemons, a node behind such a tunnel gave 0 of the 6 votes after the late call on 0.8.1, and now gives all.

## What that left

A new run does not know its last one's number. To the daemon, that run's late call looks like a live one of another program, which must override the reply, as documented. Three rules that would cover it fail by argument, and were not built:

| Rule | Why not |
|---|---|
| Require a revision | It breaks every released client that answers queries, and an application's workers would make each other's calls stale |
| An optional one, checked against that of `SetReply` | Beside a fallback that is renewed in each of its round trips, a far application would never get a query, and the node would vote the fallback |
| Raise that only at a client's first `SetReply` | The same, beside a script that runs `set-reply` |

A call that is given up while an earlier one still waits is ended only by a `SetReply` after that one. The daemon remembers 256 callers, and none across a restart; each `SetReply` tells it again.

## Fix

`TakeQueries` is refused while a reply stands, and only a change with a revision ends that reply. `SetQuery` changes every open stream of its name. The numbers and the handing down of names have gone.

## Tests

`TestATakeThatOutlivesItsHangUpOverridesNoLaterReply`, `TestNoTakeCostsAStandingReplyAVote` and `TestALateStreamKeepsNoChangeFromTheLiveOne`.

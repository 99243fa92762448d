# A late `TakeQueries` overrides a later reply

Open, and mended in part. Found by reading [the revisions](../revisions.md#left).

## How it showed

By reading: an application gives up `TakeQueries`, and goes over to `SetReply`. If a tunnel delivers the first call late, and its hang-up later still, the node gives no votes for 5 s. None is wrong. A late `StreamPolls` can likewise take its name from a newer stream, whose query `SetQuery` then can't change. The Go client never uses a name twice.

## Cause

Neither call has a revision.

## Fix

A name now returns to the stream that had it when the newer one ends, with any query that was set meanwhile (`TestANameReturnsToTheStreamThatHadIt`). It was lost for good, and is now lost until the hang-up arrives.

`TakeQueries` is unchanged. It and `SetReply` leave the same state in either order, so the late call undoes nothing: it starts its 5 s later. A revision for `TakeQueries` would break every released client that answers queries, and an application's workers would make each other's calls stale. To let a standing reply win would break the documented order of the two.

A tester pointed out that an optional revision, checked against that of `SetReply` and never raised, would break no client. It was not built. An application that renews a standing reply as a fallback would make its own far calls stale, at one to three round trips each, and lose votes all the time for a case that nobody has seen.

That tester also found that the name came back at its old revision (537e8901), so that a late `SetQuery` fitted. The streams of a name now share one. Another found that the middle one of three streams took its query with it, if it ended first. Any now hands it down.

## Tests

`TestALateTakeQueriesOverridesALaterReply`, expected to fail.

## Cost

None yet.

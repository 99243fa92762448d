# The Go client lost a far daemon's polls

Fixed. Found by a tester of the clients. It is in 0.7.1 too.

## How it showed

At a round trip of 450 ms, with `NextQuery` and a silent peer in each round, 9 of 80 intervals gave a result. Now 74 do; the rest pass while the stream opens.

## Cause

The client dated every poll from before it had dialled, so the opening came off the second of grace for the whole stream. And no result was handed over while a `SetQuery` was on its way.

## Fix

Polls are dated from when the request was sent. Results wait for a new query for at most 250 ms.

## Tests

`TestPollsOfAFarDaemonDoNotExpireOnTheirWay`, `TestResultsDoNotWaitForANewQueryToArrive`.

## Cost

While one query is on its way, later ones are dropped, and polls say which they asked. Results still expire from a round trip of about 750 ms.

## What failed

The first version (537e8901) set the timer of `NextQuery` anew at the first result. A tester found that a reader who was busy with that result then had its second poll ask the old query. `TestAPollThatFellDueDuringTheFirstResultGetsANewQuery` has that case.

It also looked for a finished `SetQuery` by a `select` with a timer of zero, which chose by chance. So after one slow call, half of the new queries were dropped (`TestAQueryIsSentOnceTheLastHasArrived`).

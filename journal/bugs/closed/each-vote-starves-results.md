# A slightly slow reader of EachVote gets no results, and skewed votes

Fixed in d274ef7. Found by a tester of the polls.

## How it showed

At 25 ms an event, none of 104 polls whose votes were shown had a result, and the quickest tenth of the peers gave 22.6% of those votes.

## Cause

The schedule started the due poll before each event, however many waited. A poll makes 21 events, so the backlog grew until each poll went stale half shown. The half that was shown had the earliest votes.

## Fix

- No poll starts while single votes wait, so a slow reader loses whole polls.
- Half a second before a result would go stale, its last single votes are left out, and it is given.
- If a reader that has seen a vote stalls beyond that, the poll ends with the refusal `ErrExpired`. It never just vanishes.

Now 46 of 46 have a result, and the quickest tenth gives 9.0%.

## Test

`TestEveryPollWhoseVotesASlowReaderSawHasAnOutcome`, at 2 ms to 2.5 s an event. Four of its five cases failed before.

## Cost

A reader that is busy most of the time gets fewer polls than its interval asks for.

## What did not work

The first try looked only at votes that had been collected, and collecting stopped at the first poll with news. So the backlog still grew, and at 25 ms a result came after only 7 of its votes.

Never dropping a shown poll, as the tester proposed, would hand over old votes.

# A round that nobody saw is taken back

## The problem

The fault check's `ways` trial starts a new schedule after every fourth result. In 20 rounds that client met 13.5 more repeated pairs than a stream does (standard error 1.9, limit 10). The repeats peaked 15 to 18 results apart, where a stream's peak at about 22.

Polls overlap, so a schedule ends with a poll or two still open. Their rounds had been dealt, and the next schedule carried on after them. So the client went through the view in four fifths of the rounds that it saw.

## The choice

When a schedule ends, the seats of its unseen rounds are due again, scattered like new seatings. A round that the reader has [begun to wait for](bugs/closed/late-peers-dealt-again.md) counts as seen.

| Two results a schedule, 1,000 peers | Peers met in 20 rounds |
|---|---|
| Independent rounds | 332.4 |
| Before | 293.2 |
| Now | 331.9 |

    go test ./test/independence -v -run EveryWayOfPolling/while_polls

Restoring a copy of the whole hand was not built. It would copy 3 KB for each poll, and would be wrong once the next schedule has had a round, which it may before the last one has ended.

## What is left

The daemon can't take back a result that it has written and its client has not read. Polls that a caller [gives up while it waits](bugs/closed/given-up-polls-count.md) are not taken back either.

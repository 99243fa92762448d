# Two unnamed pollers of one process share a dealing history

Fixed by [stated users](../../stated-users.md). The sections before "The fix" describe dc743fb. It was a caveat in the manual.

## How it shows

Two parts of one program call `Poll` over HTTP/1.1 without `Peersample-Client`. They take turns at one history, so each meets its peers again after about 11 of its rounds, not 22. The Go client names itself, and is not affected.

## Cause

Polls overlap, so one poller uses several connections, and the daemon goes by the process. Two pollers then send exactly what one sends that polls twice as often.

## What was tried

Telling them apart by rhythm: a call gets the history that was used nearest to 250 ms ago, and a new one if all were used in the last 200 ms. This was a throwaway test on a simulated clock, among 1,000 nodes. The figure is the peers that a caller meets in 20 rounds, as a share of independent draws.

| Callers | One history | By rhythm |
|---|---|---|
| Two, 100 ms apart | 0.83 | 1.00 |
| Two, whose rhythms drift | 0.82 | 0.95 |
| Two, on the same tick | 0.83 | 0.84 |
| One, at uneven times | 1.00 | 0.79 |
| One, two calls at a time | 1.00 | 0.64 |
| One, 8 calls a second | 0.98 | 0.68 |

It mends one case in three, and breaks the promise for callers who have it now.

No way of dealing makes the shared history harmless if the callers' order is chance. Two callers take 800 samples in 5 s, in which the node has about 500 seatings. So at least 300 samples repeat a seating, and half of those go to the caller that has had it. A fix needs a view twice as large, and twice the draws, whenever callers may be sharing.

## A second attempt

A second reader tried to refute that. It holds for a chance order, but two callers with the same rhythm take turns. In 7ea3693 a history that is dealt 6 to 10 rounds of 20 a second gave a seat again only after an odd number of rounds, so to the other caller. That goes by no holder, and splits no history.

| Callers | Before | With odd gaps |
|---|---|---|
| Two that take turns | 0.83 | 0.99 |
| Two that change places once in 20 rounds | 0.83 | 0.89 |
| Two, in a chance order | 0.83 | 0.83 |
| Three that take turns | 0.77 | 0.78 |
| One | 1.00 | 1.00 |

These are of a throwaway form that acted at any rate. The one that was committed gave 0.99 in the first row, and did nothing under 840 prefixes. It was taken out again: beside a caller that takes rounds of 400, successive rounds of 20 shared 14.8 peers, where `TestAnotherClientDoesNotMakeRoundsRepeat` allows 2.

## The fix

Calls without a name share no history. Each gets seats that nobody has been dealt, and the draws follow. Two callers in a chance order meet 1.000 and 0.997 of the peers of independent draws, where they met 0.83. That takes 172 draws a second; with a name each they need 40.

## Tests

`TestCallersThatShareAnAnonymousClientEachHaveIndependentRounds`. `TestDaemonsVote` shows that a daemon deals calls without a name so.

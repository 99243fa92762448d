# A stock of rounds

## Problem

With 80% of a core stolen for 3 s, 100 samplers that read 1.5 s ahead lost 88 to 246 rounds. At 3 s ahead they lost none. But [each open round costs a draw a second](open-rounds.md), so simply drawing every stream 3 s ahead would have taken a sampler from 22 draws to about 31.

## The rule

A round is open only because it may be dropped while a later one is used. So the Go client does not tie rounds to intervals. It keeps the schedule itself, and a queue of rounds, of which each event takes the oldest. A reader that misses an interval then drops nothing, and the queue costs no draws.

- The daemon draws each round when it is asked for. That needs nothing new: the client asks for a paced stream at the least interval. So it works with 0.8 too. `own_interval` only keeps the daemon from taking a slow stream for a stalled one.
- Each round is dated by when it was asked for, or later if `elapsed_ms` shows that. After a step of the date the client drops its stock and asks again, on the same pipe.
- The lead grows by an eighth of the time that passes, up to 3 s before a round is due, and [2 s before it is handed over](#time-to-dial). Twelve rounds at once would look like a jump in demand.
- A refusal empties the stock, and is yielded at once. The client hears of it with its next bunch, within 750 ms.
- A round is dropped if a peer would expire, or if it is over a second later than planned. Those behind it then say `TooSoon`, and the stream has no lead for 30 s. So a reader that stalls often pays once.
- `WhenDue` states the most that it can hold, once, in `Open`.

That deleted the client's backlog, its asking in bunches, its replacing of streams and of single rounds, and the running count of open rounds with its frame.

## Options

| Option | Why not |
|---|---|
| Count the stock as open | 40% more handshakes, by arithmetic. |
| Empty the stock at any drop | The node takes twelve missed rounds off every seat's rest, so the next twelve are dependent, and not only marked. |
| Have the node take unseen rounds back exactly | It would cure that, and the marks after a stream is replaced. But it is a second kind of report, and a second date for each seat. |
| Single calls of `Sample`, with no stream | Two streams of one name would be one user, and rounds would lack `KeepUntil`. |
| Have the daemon send early to every language | Programs would use rounds as they come. They can name an `ahead` of 3 s. |
| Stop guessing at which result an unpaced reader of polls has left | Deleted in 412c2f22, and put back in 66f57103: the manual promises it, and it is eight lines. |

One wrong guess: a stream at the least interval could never get ahead, since the daemon's own schedule was no faster. It now starts 3 s behind.

## Measurements

Two one-core hosts of the lab had 100 samplers each, and 80% of one core was stolen for 3 s, three times in each of three runs. That core was about half busy, on a machine that was itself overloaded. No usual sampler that served before a theft lost a round. In the last run a node that began to serve during one lost 4, and a node that takes 40 rounds a second lost 82 in two. A bunch takes up to 750 ms off the lead, and daemons waited for up to 2.6 s.

Among 46 daemons, one was stopped for 2.4 s every 3 to 7 s. Its readers at 0, 1, 1.5 and 3 s ahead each got 200 rounds of 200, and so did those of a daemon of 0.8.2. Readers that stalled for up to 2.5 s at one round in 40 had 5 to 8 of 190 marked.

A flooded sampler that reads a second ahead takes **0.945, 0.933 and 0.938** of the CPU (`steady`, 3cf5f255 beside 866b5552). It makes 20.7 challenges a second for 22.9, since a bunch is no longer open.

## Time to dial

A node deals a peer with 3.5 s left, and the stock and the application must share that. At first the stock took 3 s whatever `Ahead` said. But 0.8.2 said that a peer has "time to dial it", and in the comment of `MaxAhead` that every peer returned is valid for 3 s. A reader of `Rounds` can dial only after it has its round, and had half a second. Our own programs were not hurt: the libp2p poller dials a second ahead and never in a poll, and the other examples use polls.

| Option | Verdict |
|---|---|
| Drop the rounds whose peers are old | Who holds a seat would decide which rounds are used |
| No stock without a look-ahead | It keeps all 3.5 s, but such a reader loses rounds to any stall |
| **Hold a round for 2 s at most** | It leaves 1.5 s, which the manual's example allows for a dial. Nothing changes from an `Ahead` of 1 s up |

So a reader with no look-ahead now outlasts a stall of 1.25 to 2 s. The row above with stops of 2.4 s was measured before this, and no longer holds for it. `TestTheStockLeavesTimeToDial` has the rule. [A trial of the stock's dating](bugs/closed/stale-by-another-key.md#the-stock-was-not-the-cause) found no stale peer.

## What it costs

- A round may be 3 s old when it is due, so its peers may expire half a second later, or 250 ms if it is late. `Stream` hands them over with 1.5 s left, or `Ahead` and half a second if that is more. On 0.8.2 that was about 3.5 s.
- With no look-ahead a reader gets rounds for up to 750 ms after its node has begun to refuse. They were drawn before.
- A stream that ends leaves up to twelve rounds unused, so its successor's first rounds may say `TooSoon`.

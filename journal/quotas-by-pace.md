# Quotas that follow the pace

## Problem

The quotas were sized for four rounds a second: 1,000 queries a second from anyone, then 6 from an address and 24 from a prefix, and a common budget of 35,000.

We expected the busiest node to fail first. It did not. Alone in its prefix among 50,000, it answered all of 1,700 and of 4,300 queries a second in `steady`, since each caller there asks seldom. These failed:

- **Small networks,** where each voter asks each node in nearly every round. Among 30 real daemons at 20 rounds, a node under the lab's flood gave 45% of its votes. The lab's mean, 94.6%, hid that, so it now names the worst nodes. With 60 voters in 24 prefixes at 50 rounds, a lone node gave 54% without any flood.
- **Crowds,** which ask beyond a prefix's quota. They competed with the flood, query for query, for the budget and for the application.

## Options

| Option | Verdict |
|---|---|
| Constants for 50 rounds | Not built. 1,100 hostile prefixes would be sure of 330,000 queries a second at any pace, on a thin link too |
| Scale by the node's own polls | Not built. The same fault at a fast pace, and a node that only answers, or is refusing, has no pace |
| Scale by the median caller | Not built. The mean node of a large network has 420 honest callers, so attackers are most of them |
| Only share the 1,000 evenly among prefixes | Enough for 22 voters at 20 rounds (99.6%), but a crowd of 20 among 60 gets 51% |
| **Scale by the median of twelve drawn peers, and share the rest evenly** | Shipped |

The median measures size and pace together, and is zero in a large network. An address may send 1.5 times as much, or 6 a second if that is more. So nothing changes at four rounds a second, or among thousands of prefixes. With a tenth of the draws, attackers are seven of the twelve in one period of 20,000. The quota is then 150 a second, for 4 s.

## What each part gains

`go test -v -run AnyPace ./internal/node/protocol/poll` asks a lone node in five networks, under a flood like the lab's: 40,000 a second from 64 changing addresses. Its application has time for 1,000 more than the honest queries. A node that *lags* withholds its budget. Nobody repeats a query, as in polls that end early. These are the worst shares at 20 rounds, which are a crowd's.

| | Standing reply | Application | Lagging |
|---|---|---|---|
| Before | 35% | 33% | 10% |
| **Now** | 100% | 99.9% | 99.7% |
| Without the median | 51% | 50% | 38% |
| Without even shares of the two buckets | 99.5% | 99.5% | 57% |
| Without the overdraft for addresses within their quotas | 100% | 99.9% | 51% |
| Without turns for prefixes at the application | 100% | 58% | 99.7% |
| Without a last lane for addresses beyond their quotas | 100% | 72% | 99.7% |
| With each period's quota given at once | 100% | 94% | 99.7% |

Even shares also keep five prefixes that send 170,000 a second from taking the budget: a crowd of 2,500 gets 100%, where it got 43%.

On real daemons (`voting-fast` for 100 s, without churn) the worst node went from 45.3% to 99.4%.

## Wrong turns

1. One sorted queue, in which a query's rank was its prefix's backlog (4f045668). A crowd that wanted over its share went stale before its rank came, and got 13% where plain order had given it 33%. With real turns it got 95%.
2. Keeping a quarter of the 1,000 from addresses beyond their quotas. One honest caller's burst of 900 then lost votes. The others overdraw the bucket instead.
3. Serving crowds from the budget alone, so that the 1,000 stayed free. A node that ran short of CPU then had a full bucket to serve first, and its own polls came up to 1.8 s late.

## What needed no change

| | Why |
|---|---|
| Open polls | Fifty rounds of 20 at the longest timeout hold 3,000 places, of a process's 7,168 |
| The queue's length and its batches of eight | A Go application answered all of 4,200 queries a second, the slowest in 25 ms |
| The quota on challenges | A lone node answered all of 1,360 a second, which is 320 draws at every node. The simulated `challenge-flood` broke no promise at 20 rounds, with 30 and with 200 nodes |
| The uplink's control | It goes by rates that it has measured. Among 24 nodes, with a flooder, links of 2 and 4 Mbit/s gave 42% and 28% of the votes at 20 and 50 rounds. That was the quota's fault, and they now give all (`go test -v -run FastPace .`) |

## Costs and limits

- In a small, fast network attackers get the larger quota too. Among 24 nodes at 20 rounds the flood is served 2,700 times a second where there is room, up from 1,800. A node that lags serves it 1,260 times, up from 1,050, and 1,570 at 50 rounds. In the largest network that fell from 1,400 to 1,270.
- The counts have 32 bits, so a node that gets over about 1,000 queries a second keeps 1 MiB of them, up from a quarter.
- At 50 rounds, a crowd that wants 500 to 800 a second gets 53 to 72% from a flooded node that lags, or whose application has only 1,000 to spare. By then it asks more than a hostile prefix is served.
- A lone node at 20 rounds uses three quarters of 6 Mbit/s. Beside one flooder it gives 95.5 to 99.4% of its votes there, over eight seeds, and gave 97.4 to 99.0% before. The second reading traces the loss.
- A flood from 1,100 prefixes that stays within the quotas looks honest. At 20,000 a second, a lone node whose application answers 2,700 gives 14% of its votes, and gave 13% before. The prefixes outnumber the queue's places, so turns don't help.
- The quota follows a jump in pace within 8 s. If most drawn peers don't poll, it stays at 6 a second.
- 1,024 waiting queries are 0.6 s of a lone node's at 20 rounds, and 0.24 s at 50. A longer pause of its application costs votes.

## A second reading

**A real lone node.** One of 24 daemons had a standing reply of 200 bytes, and polled 20 times a second. A program asked it 1,700 times a second from 50,000 addresses, without repeats. Each flood lasted 30 s.

| Flood | Votes given within 0.7 s | Share of a core |
|---|---|---|
| Like the lab's, 40,000 a second | 100.0% | 29% |
| 26,000 a second from 4,400 addresses in 1,100 /16s, of which half were served | 100.0% | 53% |
| The same, while other tests crowded its four cores | 27% | 33%, all that it got |

**The median.** With a tenth of the draws, attackers are six of the twelve in one period of 1,850, and can then hold the quota at 6 a second for 4 s. With 15% that is one in 215, and they are seven in one of 1,500. Fewer only choose among honest peers' counts.

**Uneven paces,** in virtual time, among 24 prefixes. A flood here is 5,000 a second.

| Case | Before | Now |
|---|---|---|
| No drawn peer polls; 22 voters at 20 rounds, under a flood | 55% | 99.9% |
| The same with 60 voters, of which 20 are a crowd | 53% | 93%, and 52% for the crowd |
| No drawn peer polls; 60 voters at 50 rounds, no flood | 54% | 54% |
| One of 60 asks four times as often as the rest, at 50 rounds | 45% | 100% |
| The same at 20 rounds, under a flood | 25% | 67% |

The first three rows also stand for the 8 s after a jump in pace, since the quota is then as low.

**The lone node on 6 Mbit/s.** The link carries 2,200 replies a second. Sure queries don't use up the 1,000 that anyone may have, so a flooder adds enough to the honest 1,700 to overfill it. Counted for 150 s from the flood's start, with three seeds, the old quotas do no better. We tried three ways to make sure queries use up the 1,000:

| When they do | Votes | Verdict |
|---|---|---|
| The old quotas | 96.6 to 97.5% | |
| **Never** | 95.4 to 97.9% | Kept |
| For a minute after a high reading | 95.5 and 97.4% | No gain. A count of only 20 s showed 100% |
| While the quota is at its least | 99.1 to 100% | Honest callers are shed after a stall of 4.9 s, without any attack |
| Always | 100%, over 20 s | The voter that asks four times as often gets 47%, without any attack |

Leaving the flooder the last quarter of the bucket gave 75 to 85%. None was committed: each is a `q.open.Take(now)` in the sure case of `judge`.

**The code and tests.** Each part has a row above that shows its gain, so none was removed. No older test of the quotas was weakened. The flooded link must now give 95%, up from 90%, and the fast voter has a test.

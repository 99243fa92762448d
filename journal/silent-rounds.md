# A mostly silent round is asked again, once

It supersedes [silent-round-not-repeated](bugs/closed/silent-round-not-repeated.md).

## Problem

The manual says that one lost packet costs no vote at the default timeout. In three records of 86 daemons it cost 24, 100 and 2, and 22 of the 24 fell in a split's first 8 s.

A round in which most peers were silent was taken for a sign of a slow or full link, and not asked again. That guess had four exceptions: a link that had just worked, a router's new mapping, a poll that ended early, and the latest poll if nobody had replied. A split needed a fifth.

## Options

A caller can't tell a split from heavy loss, so the promise holds only if every such round is asked again. What matters is whether the link is full, and the uplink's meter measures that.

| Rule for a mostly silent round | Votes that could come, with 5, 9 and 20 of 20 peers in reach and most losing one packet | Good polls a second on 27 full cores, at 2 and 4 times their limit |
|---|---|---|
| 9d205b9b | 43%, 29%, 28% | 28.6 to 30.5, and 30.6 to 30.9 (six seeds) |
| Never ask again | | 27.5 to 27.8, and 26.8 to 28.0 (three) |
| Once, unless the link is full or polls are rationed (b09a3770) | 100% | 27.5 to 27.8, and 26.8 to 28.0 (six) |
| **Once, unless the link is full** (54777267) | 100% | 28.6 to 30.3, and 30.5 to 30.8 (three) |

The first column is `TestOneLostPacketCostsNoVoteHoweverManyPeersAreSilent`, and the second `TestOverloadCostsOnlyTheExcessPolls`.

We guessed that a node short of CPU should not repeat, and that cost a tenth of its good polls. The ration already bounds its load, and a shed query that is asked again completes a poll that is otherwise wasted.

A round waits for a third of its timeout first, since a slow link's caller is told to wait three times as long as most replies take. On a link 500 ms slower with 10% loss, repeats stayed at 49% and 37% of the queries for timeouts of 2 and 3 s.

A second reader split 40 real daemons 16 to 24, at 10% loss one way. Until the refusal 8 of 694 votes were missing, which two losses explain, where 0.8.2 missed 8%. Two flaws then showed in 54777267:

- It repeated only if a far peer's whole round trip still fitted, so under a timeout of 662 ms never. With 12 of 20 near peers in reach that gave 88% of the votes at 400 ms, where 0.8.2 gave all. The condition went.
- Where packets are reordered before a modem, the meter is slow to find the link full, and the repeats filled it further. A queue delays every reply, while a split leaves some prompt. So a round with no reply at all is not repeated while the node's pings are late too.

| `TestALinkIsFoundFullThoughPacketsAreReorderedBeforeItsQueue`, 140 ms and 450 kbit/s | Votes that fit and come in time, mean of 12 seeds |
|---|---|
| Never ask again | 76% |
| 54777267 | 68%, and the same if any limit on the link forbids repeats |
| Not if the pings' last round trip is longer than the wait | 74% |
| Not while pings are late or lost, which they are in a split too | 74% |
| Not if nobody has replied, which would lose a router's new mapping | 76% |
| **Not if both hold** | 74% |

A tester's record of 86 daemons then still lost 6 votes to one packet, 5 of them 4 to 9 s into a split. The fault was now the responder's. Its own pings were mostly lost, so it took its reply to be still in a queue, and ignored the repeat. It now does so only if no ping was prompt, or its link has been timed as thin (`TestARepeatIsAnsweredUnlessTheWholeReadingWasLate`). Without that second case, a voter on 128 kbit/s refused for 103 s after an outage in the worst of 42 runs, and so failed its test; with it, for 66 s. That tail is [an open bug](bugs/open/short-uplink-collapses.md), and so few runs do not show that the two differ.

Both halves now ask [the gauge](queue-or-split.md).

## Cost

A caller whose rounds stay mostly silent sends each query up to twice, until its meter finds the link full. At 60% loss that is 84% more queries, where it was 4%. It gets 37% of its votes for that, not 25%, and the attackers' excess share of them falls from 31 points to 17.

On a link that is full of the node's own packets, a lost packet can still cost a vote. More packets would cost more there.

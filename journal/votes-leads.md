# A tester's leads on votes, and some older doubts

## The leads

| Lead | Outcome |
|---|---|
| A voter's own long queries keep a recovered link limited | It gives every vote, and 0.4% without the rule that counts those at a part of the rate. No test held that rule once cookies needed room, and it was removed for a few commits. `TestALinkThatGainsRoomIsUsedThoughOwnQueriesExceedItsLimit` now does |
| Long queries call for trials twice a second | It did not show at 20 or 80 queries a second: `TestLongQueriesCallForNoTrialsOfALinkWithRoom` |
| Spacing without a blip | It can start by chance, but [no longer renews itself](votes-recover.md) |
| Large rounds get under one poll a second; 5 s count from a call's start; a peer's pulses displace votes; a queue is closed unread | Mended with the finds that they came from |
| A round of 1,000 makes a step late | Not run. By reading, one late step refuses nothing, and a poll a second is always made |
| A taken query swallows its repeats | No bug: a query is promised to one caller only |
| A sealed query from another network gets a Retry | True by reading. It names no network, and a foreign cookie looks like an old one. The Retry is smaller than the query, and its receiver drops it |

## Cookies that come from the seed

We found no flaw by reading. Each period's secret has its own label, network and key in the derivation, so it says nothing of another period or of the seals. A cookie binds the address and the port, and a guess is right once in 2^47, which takes four years at a million packets a second. The run's 16 bits are keyed apart, and only decide whether a node takes a packet for its own. A node that restarts with its clock set back accepts that time's cookies again, which the threat model now says.

## The forced old Answer (K31)

A review called it harmless, and another reader tried to refute that among 16 real daemons. The path changed the token of every challenge that one node sent, and cleared Seals in an eighth of its Answers. It got 1,600 true votes of 1,600, sent no query for a signed vote, and saw one ID at each address. It refused 159 changed Answers, and sent half as many packets again as another node. So the review stands. What old challenges can do to a node of 0.6.0 was not run.

## Limits that stay

- **Late polls and lost capacity on a full core** (K74, K75). [Over ten designs](full-core.md#a-third-reading) have been measured, 7b9f35ea among them. The daemon waits for the core, so a poll can end on time only by ending early, which costs votes. No new one was tried.
- **Fast paces** (K84). The flooded node on 6 Mbit/s now gives every vote. A node whose every step is late still gives a crowd only its prefix's quotas, and where no drawn peer polls, the quotas stay low. In both the honest callers send just what a flood from their addresses would, so a rule that served them would serve that too.
- **Floods of challenges** (K32). A forged first request is the same packet as an honest one. [Only a flood from few addresses](bugs/closed/unproven-flood-fills-uplink.md) can be dropped first, and only once it has been read.

### None of them breaks a promise

| | What is promised | What was measured |
|---|---|---|
| K74 | A poll ends at its timeout, but only once every vote that came in time has been read. A result is handed over within a second of the timeout, or not at all | Results up to 0.7 s late, while the daemon had no core. The 100 ms was a goal of ours, and [the designs that came nearest](full-core.md#the-rest) ended polls early, against the promise |
| K75 | Short of CPU a node shares fewer polls evenly, and at least one a second | At worst 70 good polls a second among 27 daemons, or 2.6 each on average. No share of the best rate is promised |
| K84 | 1,000 queries a second from anyone. Beyond that 6 to 150 for an address, and four such quotas for a prefix | The crowd gets its four quotas, and by arithmetic the 60 voters get more than the 1,000. The 99% was a goal |
| K32 | An honest node is sampled, except under a flood of challenges. No awaited reply is displaced, except by a flood that forges its address | The exceptions are K32 itself. Nor could we show the first: in a build with a stock Linux's buffer, under 220,000 challenges a second, an overflowing node had 96% of its share, and gave all its rounds |

## Tests

- The lagging node of `TestVotesArriveAtAnyPaceInANetworkOfAnySize` now ends its steps (K110), and keeps the same limits.
- The 2,048 agreements of `TestAFloodOfSharesGetsFewAgreementsAndSpoilsNoTicket` (K111) are [the product's chosen burst](keys-with-seats.md). The test now has the numbers, so that it no longer follows the product's constants.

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
- **Floods of challenges** (K32). A forged first request is the same packet as an honest one. [Only a flood from few addresses](bugs/unproven-flood-fills-uplink.md) can be dropped first, and only once it has been read.

## Tests

- The lagging node of `TestVotesArriveAtAnyPaceInANetworkOfAnySize` now ends its steps (K110), and keeps the same limits.
- The 2,048 agreements of `TestAFloodOfSharesGetsFewAgreementsAndSpoilsNoTicket` (K111) are [the product's chosen burst](keys-with-seats.md). The test now has the numbers, so that it no longer follows the product's constants.

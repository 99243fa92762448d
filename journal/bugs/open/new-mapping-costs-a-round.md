# A router's new mapping costs a whole poll

Open. Fixed in be3fdbd for peers within a round trip of about 150 ms. Found by a tester of the polls.

## How it showed

A router gave a node a new outside port 50 ms into a poll, 100 ms from its peers. The poll got none of its 20 votes.

## Cause

The replies went to the old port. A round that was mostly silent was never asked again, so no Retry brought a cookie for the new port.

## Fix

Such a round is asked again, once, if the link has just been working: if the last polls were answered promptly, or by Retries after such a repeat. The same polls now get all 20 votes.

**What stays open.** The silence shows after 331 ms, and a Retry and a reply then take two round trips. At the default timeout farther peers miss that one poll: 40% of them where round trips are 20 to 300 ms. A timeout of 1.1 s covers those. Noticing sooner would mean repeating queries whose replies may yet come, and even a repeat after one round trip needs three in all.

No timing of the repeats can close that. A mapping that changes just before a far peer's reply arrives shows only after that round trip, and a cookie for the new port takes a second before the vote's third. Three round trips of over 233 ms exceed the default timeout. So a fix must spare the Retry, and both ways to do that are under "Not chosen".

## Tests

`TestANewMappingInTheMidstOfAPollCostsNoVoteOfANearPeer` got no vote without the fix. `TestANewMappingInTheMidstOfAPollCostsTheVotesOfFarPeers` shows the rest, as an expected failure.

## Cost

When a link falls silent, the polls of the first third of a second are each sent twice.

## Not chosen

6f4f4d4b answers a repeat from a new port, if the same query has just come with a valid cookie from another port of that address. It takes no new packet, and the far peers' test gets every vote. But whoever shares a carrier's address could then forge a neighbour's port, and have a reply of 1,059 bytes sent there for a request of 34. That breaks the promise that a forged request draws at most its own size, to save one poll in a rare fault. Keeping to that size would help only if replies are shorter than queries, and a vote that names a block is not.

Asking one or two peers first. That adds a round trip, which the default timeout does not have even at 100 ms.

Taking a cookie from any port of its address. One repeat would then do, but whoever shares a carrier's address could aim long replies at a neighbour's port.

Answering, without a cookie, a repeat that is padded to the longest reply. That would save the Retry's round trip, and was not built. A Query has no room for padding, so it needs a new kind of packet, which earlier releases drop. Each such repeat would have over 1,100 bytes, on a link that has just fallen silent. And forged sources would get signatures, outside the quotas.

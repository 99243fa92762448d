# After a short outage, voters withhold their votes

Fixed in be3fdbd. Found by the tester who checked a record of clients' requests.

## How it showed

All links of 40 voters failed twice for 2 s. From 3 to 10 s after the second time half of the votes came, and every node blamed its uplink.

## Cause

Draws that spanned the outage were late, and ten of those proved a full link.

## Fix

The link is gauged by pings, and only while queries come. See [late-answers](late-answers.md). All the votes come now. Where only the outward direction fails, the node does cut its replies, and is back within 10 s.

## Tests

`TestALinkHasAllItsVotesBackWithinTenSecondsOfAnOutage` has outages of 2 to 12 s, one way and both, near and far. Four of its seven cases fail without the fix.

## Cost

See [late-answers](late-answers.md).

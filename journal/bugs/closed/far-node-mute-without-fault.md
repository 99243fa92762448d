# A far node withholds votes with no fault at all

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

Nodes 600 ms from their peers, on sound links, gave as little as 71% of their votes over two minutes.

## Cause

A draw was late after a fixed 1.1 s, of which a peer may take 750 ms.

## Fix

Readings are judged against the node's own usual. See [late-answers](late-answers.md). A node whose readings take over 750 ms also ignores a repeat that has crossed its reply.

## Tests

`TestALinkThatIsOnlySlowKeepsItsReplies` used to count replies, repeats included, and passed at 299%. It now wants a timely reply to 99% of the queries, at four distances, and gets 87 to 89% at three of them without the fix. `TestALinkThatBecomesSlowSoonHasItsRepliesBack` also allows only 1.1 replies for each query.

## Cost

A caller of an earlier release repeats only within half a second. If the one reply of a node that is over 750 ms away is lost, that caller misses the vote however long it waits.

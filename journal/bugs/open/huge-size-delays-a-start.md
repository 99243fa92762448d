# Attackers who state a huge size can delay a newcomer on a slow link

Open. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it shows

Attackers hold 11.4% of the live prefixes, and state a size of 65,535. Honest answers take 2 s longer than theirs, and state no size. 6 of 300 newcomers then served after 29 to 36 s, where the median is 14. Without the lie the slowest of 300 took 17 s. No sample is unfair.

## Cause

In each of the four seeds that had such a start, a node required 52,428 prefixes for a while, and in no other did one. So it had believed that size, which takes over a third of the answers that it counts. How the attackers came to a third was not traced. A node that refuses goes on believing until under 15% state the size.

## Test

`TestNewcomerOnASlowLinkCanBelieveAHugeSizeForSeconds` is expected to fail. `TestAttackersWhoStateAHugeSizeStopNoNewcomer` bounds how often and for how long.

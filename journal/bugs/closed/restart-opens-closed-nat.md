# After a quick restart, a node behind a closed NAT announces itself

Fixed. Found by a tester of hosts and routers.

## How it showed

Among 48 public nodes, 3 of 6 closed homes called themselves reachable 70 s after a restart, and were sampled.

## Cause

The router still holds the last run's holes, and the node does not know whom it called then. So a peer that was sent to it as a stranger gets in. Under 4,096 prefixes one stranger was proof for good.

## Fix

Under 1,024 prefixes a peer sends a knock, and no peer in a stranger's place. A knock comes from a new port, for which no hole is open. None of the 6 is announced now. Above that size, [the lack of knocks](../../knocks.md) ends the announcements two minutes after the last false stranger.

The node has forgotten its last run, but its peers have not. So a ping or a challenge now says whether its sender has lately written to that IP address, and for its first five minutes a node takes no such caller for a stranger.

## Tests

`TestAContactOfTheLastRunDoesNotMakeANodeAnnounceItself`, from 30 to 12,000 prefixes.

`TestAHelperThatKnocksSendsNoContactInAStrangersPlace`, `TestAContactOfTheLastRunDoesNotMakeANodeCallItselfReachable` and `TestAContactOfTheLastRunDoesNotKeepANodeAnnounced`. The larger size was run only in a model.

## Cost

One look-up for each request. [Some peers do not say it](../open/forgetful-contact-passes-for-stranger.md).

## What failed

Ignoring early strangers would leave open homes unsampled where nobody knocks. Saving the contacts would not cover a kill or an emptied disk.

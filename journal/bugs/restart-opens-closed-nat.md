# After a quick restart, a node behind a closed NAT announces itself

Open from 1,024 to 4,096 prefixes, though `status` no longer calls it reachable. Fixed below that. Found by a tester of hosts and routers.

## How it showed

Among 48 public nodes, 3 of 6 closed homes called themselves reachable 70 s after a restart, and were sampled.

## Cause

The router still holds the last run's holes, and the node does not know whom it called then. So a peer that was sent to it as a stranger gets in. Under 4,096 prefixes one stranger is proof for good.

## Fix so far

A helper that can knock, which is one under 1,024 prefixes, sends no peer in a stranger's place. A knock comes from a new port, for which no hole is open. None of the 6 is announced now.

Above that size there are no knocks. There a stranger of the first five minutes no longer makes the verdict "reachable". Such a caller is also noted as a contact: without that, the replies kept its old hole open, and it passed for a stranger later.

## Why it is still announced

By five minutes the node has called nearly every peer, so an open home may never see another stranger. If the early ones did not count, it would go unsampled, which is worse: a closed home that is announced is returned only by peers that do get through, and costs the others a draw.

Knocks up to 4,096 prefixes would tell the two apart, but helpers of earlier releases send none there, and a node can't tell their silence from a closed port. Saving the contacts would not cover a kill or an emptied disk.

## Tests

`TestAHelperThatKnocksSendsNoContactInAStrangersPlace` and `TestAContactOfTheLastRunDoesNotMakeANodeCallItselfReachable`. `TestHelpIsRationed` expects knocks or introductions, where it expected both. `TestAContactOfTheLastRunMakesANodeAnnounceItself` shows what is left. That size was run only in a model.

## Cost

From 1,024 to 4,096 prefixes, `status` of an open node says "not known yet" for its first five minutes, and until a new peer calls.

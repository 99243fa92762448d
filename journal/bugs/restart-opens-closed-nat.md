# After a quick restart, a node behind a closed NAT announces itself

Open from 1,024 to 4,096 prefixes. Fixed below that. Found by a tester of hosts and routers.

## How it showed

Among 48 public nodes, 3 of 6 closed homes called themselves reachable 70 s after a restart, and were sampled.

## Cause

The router still holds the last run's holes, and the node does not know whom it called then. So a peer that was sent to it as a stranger gets in. Under 4,096 prefixes one stranger is proof for good.

## Fix

A helper that can knock, which is one under 1,024 prefixes, sends no peer in a stranger's place. A knock comes from a new port, for which no hole is open. None of the 6 is announced now.

Above that size there are no knocks. The node is then sampled only by peers that do get through, so the harm is a wrong `status` and some wasted draws. A fix would let a stranger of the first five minutes count only for a time, but real strangers are so rare there that open homes would lose their proof too. Helpers of earlier releases also still send peers.

## Test

`TestAHelperThatKnocksSendsNoContactInAStrangersPlace`. `TestHelpIsRationed` expects knocks or introductions, where it expected both. `TestAContactOfTheLastRunIsNotTakenForAStranger` shows what is left.

## Cost

None was seen.

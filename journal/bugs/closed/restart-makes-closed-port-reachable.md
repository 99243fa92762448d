# A restart makes a closed firewall "reachable"

Fixed. Found by a tester of homes.

## How it showed

Among 55 daemons, a closed server and a closed home both said reachable 140 s after a restart. They now say what they said before it.

## Cause

Contacts of the last run came through their holes, and passed for strangers. The guard against that began at 1,024 prefixes.

## Fix

[Knocks in every small network](../../knocks.md). Where peers do not say that they knock, one stranger counted for good. Now none counts for over two minutes, and an early one only with a knock, or where [peers say whom they have met](restart-opens-closed-nat.md).

## Tests

`TestAContactOfTheLastRunIsNoStrangerInATinyNetwork` and `TestAContactOfTheLastRunIsNoProofAmongEarlierReleases`.

## Cost

A node with no saved peers still goes by an early stranger, or a new home among earlier releases that do not knock would never be called reachable. So among earlier releases, a restart on an emptied disk can mislead `status` for two minutes. A starting node of a small network asks for up to four knocks a second until one comes, for at most a minute. From 4,096 prefixes on, a restart can still mislead `status` for about four minutes.

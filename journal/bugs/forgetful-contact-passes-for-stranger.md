# A contact that does not say so passes for a stranger after a restart

Fixed. It was what remained of [restart-opens-closed-nat](restart-opens-closed-nat.md), and was shown only in a model.

## How it showed

From 1,024 prefixes on, a closed home announced itself for some minutes after a restart. From 4,096 on, one whose disk was emptied was called reachable too.

## Cause

A peer's silence was taken for its word. It does not say that it has met the node if it runs an earlier release, has just restarted too, or gets over 20 new callers a second, as every node does that is alone in its prefix.

## Fix

A peer now says when it is *sure* that it has not met the node. While the last run's holes may be open, a ping counts only with that flag. A challenge still counts without: it shows that the node was announced before, so an open home loses no time among busy peers.

In its first five minutes a node of a large network says reachable only after such a sure stranger. Where most peers know the flag, that holds with an empty disk too.

## Cost

If no peer is sure, as in a flood of pings or among earlier releases, a home that restarts with a newly forwarded port or a new address waits for up to 2 minutes before it announces itself. In such a flood a newcomer's `status` says unknown for five minutes. A restarted node among calm peers no longer does.

## What no rule can tell

A node with an emptied disk can't tell itself from a newcomer, which must not wait. So it may announce itself while its old contacts get in, as may one whose router keeps flows for over 2 minutes. Every peer that returns it has reached it.

## Tests

`TestAForgetfulContactDoesNotMakeANodeAnnounceItself`, `TestAForgetfulContactMisleadsNoNodeWhoseDiskWasEmptied`, `TestAnOpenHomeThatRestartsAnnouncesItselfAtOnce` and `TestOnlyANodeThatHasNotedEveryCallerIsSureOfAStranger`.

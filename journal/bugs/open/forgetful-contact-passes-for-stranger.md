# A contact that does not say so passes for a stranger after a restart

Open for announcements. `status` [gives no verdict](../../status-says-what-it-saw.md) now, and the fix below serves only peers of 0.8. It is what remains of [restart-opens-closed-nat](../closed/restart-opens-closed-nat.md).

## How it showed

From 1,024 prefixes on, a closed home announced itself for some minutes after a restart. From 4,096 on, one whose disk was emptied was called reachable too.

## Cause

A peer's silence was taken for its word. It does not say that it has met the node if it runs an earlier release, has just restarted too, or gets over 20 new callers a second, as every node does that is alone in its prefix.

## Fix

A peer now says when it is *sure* that it has not met the node. In its first five minutes a node of a large network says reachable only after such a stranger. Where most peers know the flag, that holds with an empty disk too.

## Cost

If no peer is sure, as in a flood of pings, a newcomer's `status` says unknown for five minutes. A restarted node among calm peers no longer does.

## What failed

65bcce8f also wanted a sure ping before it announced the node, until 2 minutes after its last run. In the model no closed home was then announced. But a tester showed that an open home which restarts at a new address then waits as long, which breaks the promised two minutes, and that after a kill the time of the last save says too little. `TestAHomeThatJoinsNodesWhichCannotKnockIsSampled` failed too. So it was taken out. Among 3,000 peers that are not sure, three closed homes that were killed each announce themselves about 96 times in the next 100 s, while `status` says unknown.

Among peers that are not sure, the two homes get the same packets until the holes have closed. A needless announcement costs some draws, and every peer that returns the node has reached it.

## Tests

`TestARestartedClosedHomeFailsItsTrialWithinFiveMinutes`, `TestOnlyANodeThatHasNotedEveryCallerIsSureOfAStranger` and `TestAnOpenHomeThatRestartsAnnouncesItselfAtOnce`. `TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself` shows what is left.

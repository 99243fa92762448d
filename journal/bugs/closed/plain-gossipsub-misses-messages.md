# A caller with plain gossipsub misses a part of a steady flow

Fixed. Found by a tester, from another project's report.

## How it showed

A host with gossipsub's default settings dialled four of twelve nodes. It got 1,041 of 1,172 messages at 30 a second, and 2,522 of 3,764 at 100. Now it gets 1,150 of 1,150, and 3,732 of 3,732.

## Cause

It heeds ten RPCs with a control part from each peer in a second. Our hosts sent ten announcements, and each answer had an empty control part too.

## Fix

[A host announces eight times a second, and its answers have no control part](../../gossip-fetches.md).

## Test

`TestACallerWithDefaultSettingsGetsAHundredMessagesASecond`, in which the caller has one peer.

## Cost

An announcement waits up to 125 ms, for 100. Such a caller still ignores some announcements after a stall that bunches over ten into one of its seconds.

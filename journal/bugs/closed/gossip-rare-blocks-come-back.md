# A slow gossip host with few, large blocks brings old ones back

Fixed for copies that are up to 20 minutes late, by [remembering for that long](../../gossip-fetches.md). Found by a tester of gossip.

## Fix

A full queue of 32, at gossipsub's limit of 30 s for each write, is 16 minutes, so one overloaded link brings nothing back. Several in a row can still add up to more than 20. No block is skipped for its age any more. The test is `TestBlocksThatAreMinutesLateComeOnlyOnce`.

The rest tells of the time before.

## How it showed

One of ten hosts had 1 Mbit/s up, and published 250 KB every 6 s. After four minutes the others delivered a block again, since they had forgotten it. Now they do none in six and a half.

## Cause

[A slow peer's queue](gossip-burst-lost.md) is cut to 32, as long as gossipsub's own. That many large blocks can be minutes of a link, and gossipsub forgets a message after two.

## What is mended

A stream skips a message that has waited 30 s. With gossipsub's 30 s for a write, a copy is under two minutes on its way to a slow host and on from there.

The host's own message is skipped only 30 s after its first copy has left, since until then nobody else has it.

The queue's messages are now known by identity, so none is hashed for each peer to tell the host's own.

## What is left

A message does not carry its age, so each overloaded link can add its wait. Behind five in a row, each half as fast as the last, a block came after 170 s, for 340 before. That takes hosts which get it from no quicker peer. A slow validator adds its time too, and a caller can ask for a message up to 30 s late.

A first copy may still leave minutes late. If it names no author, its host can then take it for new when it comes back. At 4a234651 such a block was skipped after 90 s. That lost blocks which 0.8.1 got out, which is worse.

Not built: remembering messages for longer. That only moves the limit, and an application whose IDs are hashes could not repeat a message for as long. It can choose so, with `pubsub.WithSeenMessagesTTL`.

## Tests

`TestASlowPeerGetsNoBlockThatOthersHaveForgotten` fails without the fix. `TestBlocksThatNobodyElseHasWaitForASlowLink` guards the host's own. `TestARowOfEverSlowerHostsPassesOnNoOldBlocks` and `TestASlowHostWithFewLargeBlocksSendsNoOldOnes` are expected to fail.

## Cost

A slow host misses what it would have had late. Among six hosts in virtual time, with blocks of 250 KB and one host on 1 Mbit/s:

| | Before | Now |
|---|---|---|
| It is sent 3 at once | All | All |
| It is sent 10 at once | All, within 82 s | 5 |
| It is sent 20 at once | All, and a sound host delivers 21 | 6, and 20 |
| It is sent 80, one in 6 s | It delivers 99, and a sound host 115 | 77, and 80 |
| It publishes 20 at once | All arrive | All arrive |
| It publishes 80, one in 6 s | A sound host delivers 128 | 80 |

A slow host's own block is lost if its first copy goes to a peer that passes nothing on, and every other stream is over 30 s behind.

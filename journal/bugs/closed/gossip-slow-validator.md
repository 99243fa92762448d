# A slow inline validator makes gossip hold much, and pass on old messages

Fixed by undoing its cause, which was never released. Found by a tester of gossip. It came with the fix of [gossip-burst-lost](gossip-burst-lost.md).

## How it showed

At ten messages a second, a host of one core had a validator `WithValidatorInline` that took 1 s. It fell 150 s behind, and the others delivered 171 old messages again in 30 s. On 0.8.1 it stayed 18 s behind. At three blocks of 500 KB a second it took over 640 MiB, for 102.

## Cause

At 850cc55f 1,024 messages could wait for their check, whatever their age or size, and every peer's copy counted.

## Fix

That queue is back at gossipsub's 32, as in 0.8.1. The tester's host then was 10 s behind after five and a half minutes, and nothing was delivered again. With the large blocks it took 118 MiB, for 97 on 0.8.1.

Not built: ignoring a message that has waited too long. Gossipsub still runs the later inline validators on it, so the queue would stay full, and the host would deliver nothing.

## Test

`TestAHostWithASlowInlineValidatorPassesOnNoOldBlocks`.

## Cost

A receiver can [lose part of a burst](gossip-burst-lost.md) again.

# A delay that jumps during trials makes a link with room look full

Fixed by [timing the uplink](../../timed-uplink.md); the rest describes the older rule. The test is now `TestALinkWithAShortQueueIsNotFullBecauseItsDelayJumpsAllTheTime`. Found while fixing [false-proof-of-overflow](false-proof-of-overflow.md), in virtual time only. It is what that fix left.

## How it shows

A voter uses a quarter of 1 Mbit/s, behind a queue of 30 ms. Its round trip jumps by 400 ms twice in each 0.7 s. In 5 runs of 8, of two minutes each, it held back for a while, and it gave 97% of its votes on average. Before the third ping it gave 92%.

With a jump every 1.5 s it did so in 2 runs of 16 behind a queue of 20 ms, and in 1 of 8 on a link half used behind 50 ms. With a long queue, a jump of 1 s twice in each 1.1 s once cost 2% of the votes, on one seed of 30.

## Cause

A short queue drops a trial's second pings. If the delay then rises before the third are answered, those look as if the queue were still there. Two or three such trials in a row are a proof, until the next one shows room.

## Attempts

A shorter wait for the third ping did not help: 5 runs of 8 again. Taking back a probe whose third ping is later than a full queue could make it was not built. A queue that was empty before the burst can make it just as late, so real proofs would be taken back too.

## Test

`TestALinkWithAShortQueueIsTakenForFullIfItsDelayJumpsAllTheTime`, as an expected failure.

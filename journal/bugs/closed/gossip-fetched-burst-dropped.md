# Part of a burst overflows the queue for validation, and reaches nobody

Fixed. Found by a tester of the clients. For unsigned blocks it came with [the fix for doubled IDs](gossip-same-id-twice.md), whose cost we had noted and taken for small.

## How it showed

A host that was nobody's neighbour published 300 small blocks at once, on sound links and shared cores. 34 to 97 of 4,800 unsigned blocks reached nobody, where none had been lost before. Of signed ones 77 did, even before.

## Cause

Gossipsub drops a message that finds 32 waiting to be validated, and its sender sends nothing twice. The new validator had sent unsigned messages through that queue too.

## Fix

The tracer keeps such a message for up to 30 s. Each time that one leaves the queue, it shows gossipsub another, with the sender's next RPC. If none is coming, the sender's stream yields a blank one. So a message is tried again only when there may be room, and the right peer is blamed if it is bad.

The oldest goes first, unless it has waited half a second. Behind a validator that is too slow for the load the newest then do, so each comes as soon as with plain gossipsub, and more come in the end: 160 for 104 in that test.

| Option | |
|---|---|
| A queue of 4,096 | The tester lost none with it. But behind a slow validator every message is then minutes late, [as was tried before](gossip-slow-validator.md), and its bytes have no bound but 4 GiB |
| Ask the sender again | It answers once, or callers could have each block many times. With nine answers the tester still lost 57 |
| Stop reading the sender's stream | Its requests and announcements would wait too |
| Take the validator out again | Signed blocks would still be lost, and others doubled |

## A sender that has gone

A second tester had the author close its host while its burst waited. With no stream to yield a blank RPC, the rest was lost. Gossipsub is now given a stand-in for that stream, until the sender's messages are through or it calls again: `TestABurstThatAwaitsValidationOutlastsItsSendersConnection`. Adding them to another peer's RPC would have let an attacker have that one blamed.

## Tests

`TestABurstThatComesFasterThanItIsValidatedArrivesWhole`, in which 42 to 232 of 400 came before. Also `TestTheOverflowIsBoundedAndForgetsWhoeverStalls` and `FuzzNudgesChangeNoRPCOfAStream`.

The tester's case lost none of 4,800 afterwards, signed or not. But it lost none in one run each with [the backlog](gossip-full-queue-loses-blocks.md) alone either, which gives a burst six more ways out. So it is the test above that shows this fix.

## Cost, and what is left

Up to 32 MiB, and a short goroutine for each RPC. An application's tracer still sees each message that is turned away, though it comes later. Callers who keep all 16,384 places full of junk bring back plain gossipsub's losses in a burst.

# After its machine was frozen, a node returns peers that are long dead

Open for the first 2 s and two round trips after a long freeze, in which no packet has told the node (`TestPeersAreStaleJustAfterALongFreeze`). [A margin](../../ages.md) covers short freezes. The rest is mended by [peers' clocks](../../peers-clocks.md), which replace the fix below. `TestPeersTellANodeThatItWasFrozen` and `TestNoStalePeerFollowsAFreezeAfterWhichTheDateIsSet` replace its tests. Found by a tester who tried other projects' bugs.

## How it showed

A daemon stood still for 45 s that its monotonic clock left out. It then returned peers that had been dead for 70 s.

## Cause

Only the monotonic clock aged a handshake.

## The fix of 0.8

`clock.CountingLeaps` reads both clocks at each use, and adds a leap of the wall clock of over half a second, up to a minute.

## Tests

The tests of `CountingLeaps`, and `TestAStepOfTheWallClockCostsAtMostANewProof`. The tester's script passes. `TestAFreezeCountsBeforeEitherClockIsSet` is expected to fail.

## Cost

Setting a clock forward by over 8 s costs a new proof, which is some seconds of refusals, and ends leases up to a minute early.

## What failed, and what is left

No fix can be whole, though the stale time could be shortened. Freeze a machine with both clocks, just after `Sample` has made its last check. The caller then gets that round, however long the freeze was, and even if the node had asked its peers first. Likewise, until a packet comes the node is in the very state that it would have without the freeze, in which it must serve.

Peers could only shorten the 26 s, and today's packets do not allow that:

- None has a time. A cookie is opaque, and this implementation's shows only whether the date is in an odd or an even period of 2 minutes. That would miss five of eight freezes of 45 s, and half of the long ones.
- The replies that were due in the freeze are lost, or wait in a queue. The first looks like a link that drops out for a second, through which a node must serve, and the second like nothing.
- That many seated peers have died shows only to one who challenges them again, which is the cost of halving the 30 s. It does not show that one has.

A date in each Answer would bring it down to about a second, once most peers have upgraded. That is a new field of the protocol, and would let peers' clocks stop a node. Some hypervisors also keep an emulated hardware clock running. The first has since been built, in a form that lets no minority stop a node. No hypervisor was at hand.

**Refusing while a check is open** was tried too, in the core's model. It takes the stale time from 2.0 s to 1.25, since a node then stops at the first draws that seem ahead. But attackers whose clocks leap then stopped a node for 1.6% of the time, and one among a third of wrong dates refused within 15 s, with no freeze. So it ends no case, and gives a tenth of the network a way to stop the rest. [The experiments](../../finds/rejected-for-wrong-answers.patch) apply to 55cf7441, and `VARIANT` chooses among them.

A node could also hold each round until a fresh answer has come. That would cost every call a round trip, and a freeze just after that answer would pass as before.

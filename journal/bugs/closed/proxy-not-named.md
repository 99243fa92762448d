# A proxy that hides all strangers is not named

Fixed. The fix of [hairpin-blamed-on-proxy](hairpin-blamed-on-proxy.md) caused it.

## Cause

A proxy was blamed only if hidden callers outnumbered answered challenges. In a small network every peer gets in by a flow that the node has opened, so they never did.

## Fix

It is blamed if callers come from private addresses, and no stranger has confirmed the node's address.

## Tests

`TestAProxyIsBlamedUnlessAStrangerGetsThrough`, and `TestProxyThatHidesCallersIsNamed`, whose proxy used to hide the node's contacts too.

## Cost

A node that its neighbour calls through NAT loopback is told of a proxy until its address is confirmed. From 1,024 to 4,096 prefixes that takes five minutes.

# Peers that call a home first keep its open port "not known"

Fixed, where up to half of the peers do. Found when a case of `TestRouters` failed, in a run that started its cases a few at a time.

## How it showed

A home advertised a forwarded address that its packets don't leave by, and joined a network that was about a minute old. All sampled it, but `status` said "not known" for over two minutes. Of 176 such homes among 14 daemons and others that came and went, 10 took over a minute.

## Cause

Gossip brings up to two fifths of the peers to the forwarded port before the node has called them. Its packets to those then leave by that port. Asked to ping the address that it already sees, a peer does nothing, and so counted as one that stayed away.

## Fix

The node draws another peer in place of such a one, once. Where a [detour](moved-in-the-home.md) may be needed it does not, since it is the older peers that must be heard.

## Cost

Attackers' share of the peers asked grows by the share that see the node at that address. That is none for a closed port, unless the router gives that very port to some flows and not to others. At worst 15% then become 25%, and pass the test about twice in a million tries. Passing over all such peers would make it 45%.

## Test

`TestPeersThatCalledFirstDoNotKeepAnOpenPortUnconfirmed`, which fails without the fix.

# A network that is mostly behind forwarded ports never starts

Fixed. Found by a tester of hosts and routers.

## How it showed

Four public nodes and 16 homes, each with its port forwarded and no setting, all still refused after 130 s. So did 36 nodes after a restart of all.

## Cause

A node behind a NAT signs for no address until its view has voted on one, and that vote waits until half of the required prefixes *sign*. Where fewer know their address without a vote, each waits for the others.

## Fix

After 10 s without that vote, such a node canvasses (`presence/canvass.go`):

- It has itself remembered where a peer sees it, once a stranger or a knock has got in. That needs no signature, and no peer can point it elsewhere. So homes learn of each other.
- It takes one ballot from each prefix that replies to a ping. The quorum is what it was: half of the required prefixes, of which two thirds agree. Attackers in a tenth of the network have an eighth.
- Over 144 required prefixes, a secret random part stands for all, so a canvass has at most 720 entries.

The 20 now serve after 18.6 s, and the 36 after 16.6 s. One public node among 36 is enough.

## Test

`TestANetworkOfHomesStartsAndComesBack`, for 10 to 250 nodes, also behind random source ports. All five cases failed before. `TestLiarsAloneCannotWinACanvass` gives liars a quarter of floors from 8 to 4,000.

## Cost

Up to 32 pings a second from a node behind a NAT that has no address and no quorum. It is announced some seconds before it signs, so a few draws of it go unanswered.

## What did not work

None of these was built.

- **A lower quorum for the view's vote.** A fifth is the least that is safe, and a network with one public seed would still wait.
- **Saving the address.** That mends only restarts, and the address may have passed to somebody else.
- **Asking the challenger where it sees the node.** An attacker says its own address, passes on a victim's nonce, and relays the signature.

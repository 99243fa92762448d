# Behind random ports, most older peers don't sample a moved home

Open, after an attempt. Found by a tester of homes. Among 20 daemons it was first sampled after 203 and 208 s, where 120 are promised. [Counted for each peer](../finds/moved-home-each-peer.py), only 4 of the 20 returned it after 8 minutes.

## Cause

The router's old flows send the peers [to the old machine](moved-in-the-home.md). The detour needs one outside port that two thirds of the peers see, and this router gives each another.

A flow ends after two minutes without a packet. But the node's invitations renew it, and so do the peers, who retry a host that they have lost. With the node left down, 10 of the 20 flows were still there 3 minutes after its stop, and 2 after 8.

## What failed

- 3042136d has the node invite nobody for 130 s once knocks have got in and peers have not. In two runs it was first sampled after 150 to 180 s, and then by 7 and by 8 of the 20, for good: the others kept their flows alive themselves. It still misses the promise, and behind a router that filters by address one liar's knock could silence a closed home that is about to be opened. It was reverted.
- Each peer can reach the node at the port that it alone sees. Signing on one peer's word [was built, and lets any liar choose a port](moved-home-among-newcomers.md#what-failed).

No wait can keep the promise, since a flow lasts as long as the promise allows.

## Cost

Nothing has changed. Flushing the router's flows removes the cause, and the node is then sampled after 13 s.

## Test

`TestAMovedHomeIsSampledBehindRandomPorts`, which is expected to fail.

# Telling NAT from a forwarded port

## Problem

A node behind NAT must sample but not be advertised. A call back proves nothing, since the NAT lets in whoever was called. And nobody calls a node that is not advertised.

## Options

| Option | Verdict |
|---|---|
| Call back from a second port | Needs a second socket everywhere, and passes address-restricted NATs. Not built. |
| Advertise everyone on trial | Most home nodes would be advertised for a while at each start. Not built. |
| **Ask a peer to have a third node ping us, and watch for a stranger** | One small packet each, and no state at the peers. |

With that settled by the caller, a relayer needs only the caller's cookie, and no handshake.

## What failed

- In a 45-node network a forwarded node was never sampled: its first draws called everybody within a second, and no stranger was left. It now calls only its seeds for 1.5 s (`57e9ea8`).
- That left it one chance, if it had one seed. Once founders started a little sooner, the seed had spent its introductions on them, and 12 forwarded newcomers in 150 were never advertised.
  Three peers from the seed's list are now asked too, and none in 150 is missed.
- After a modem reconnect there were no strangers either. A node that was once reached now keeps the benefit of the doubt at its next address (`1accaed`).
- An introduction is honest gossip, and the lab answers each such packet with a hundred. Rationed by subnet, the flood would have fed itself. It is rationed by prefix, to 0.3 a second.

A public address behind a firewall is advertised for its first minute, and for good in a network too small to have strangers. Waiting for proof there would have made
a cold start depend on introductions through mostly hostile views.

## Who may vote before the node serves

A newcomer took its address from its slot holders as soon as it reached half of the prefixes that it needed. But holders stay 8 s, and a crawl takes less. One that met only liars for 30 s and then found
the honest network took an attacker's address for its own, until the next vote. Since `6801a16` only holders drawn after that moment vote.

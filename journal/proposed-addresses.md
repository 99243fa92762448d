# An address is proposed, confirmed, and tested again

## Problem

At db8106c four kinds of reachable node went unsampled, or were told that all was well:

- A port was forwarded after the node had called every peer of a small network. No stranger was left to confirm it.
- A router behind a modem named a private or zero address, and its mapping was thrown away. Through a VPN, the router's address was announced, which is the home's.
- An advertised name gave a dead address. Challenges at the host's real address counted as proof of it.
- One missed renewal withdrew an address that still worked.

The cause was the same each time. A setting or a router *set* the address, and one stranger's call, at any address, confirmed it for good.

## The rule

The node has one candidate. The operator's proposal comes first. Otherwise the IP address is the one that peers vote for, and the port is the router's, or the voted one, or the socket's own.
A router's IP address counts only until the first vote, and is told only to a peer that already sees the node there.

If the node's packets leave by the candidate, a stranger confirms it. If they leave by another address, a challenge that names the candidate does.
Either confirmation is good for a minute, and then the node has a minute to get the next.

So the mapping no longer withdraws anything, and a port forwarded by hand behind random source ports is found without `advertise`.

## Finding a stranger where there is none

| Option | Verdict |
|---|---|
| Announce a closed NAT in a tiny network, since every peer has a hole in it | Newcomers and the service port can't get through, and `status` could no longer say so. Not built. |
| Never call one secret peer, so that it stays a stranger | That peer is missing from this node's samples. Not built. |
| Call from a second socket, so that the listening port opens no holes | It needs no help from peers, and no list of contacts. But a `Transport` has one socket, so both ways would have had to stay. Not built. |
| **A peer that is asked for a stranger also pings from another port: a knock** | No new packet or flag. Chosen. |

[reachability.md](reachability.md) rejected a second port, because a NAT that filters by IP address alone lets it in. That still holds, so knocks are sent and believed only under 1,024 prefixes,
where such a NAT has a hole for nearly every peer anyway. Daemons of db8106c don't knock. Among only those, a port that keeps its number and is forwarded late still waits for a newcomer.

## Figures

Unmodified daemons in namespaces, among 14 peers (`go test ./test/system -all -run 'Routers|PortMapping'`):

| Case | db8106c | Now |
|---|---|---|
| Forwarded once `status` says unreachable | Unsampled after 2 minutes | Sampled by all within 20 s, with kept or random ports |
| The router names 0.0.0.0 | Unsampled after 2 minutes | Sampled by all, and content, 16 s after its start |
| The router names a private address | Sampled, but told that mapping has failed | Sampled by all, and content, after 15 s |
| A VPN | Shows the home address as its own | No packet reaches the home address |
| A dead advertised address | "reachable" | "unreachable" after 60 s |
| The router goes silent | Unsampled | Sampled throughout |

The cold start did not move. With 400 simulated nodes and seeds 21 to 23, the slowest start in `nat` was 39.8, 35.7 and 36.1 s before, and 42.6, 35.2 and 36.1 s after. In `reconnect` it was 34.1, 30.7 and 32.0 s both times.

## The price, and wrong guesses

- The aim was fewer mechanisms, and it was missed. The router's path to the advertised address is gone, and so is the early freeing of the contact filters. Knocks, expiry and a record for each family are new, and the package grew from 517 lines to about 880.
- Every node now keeps its 16 KiB of contact filters.
- With a confirmation that expires, recording every caller would let a flood fill the filters, until nobody looked like a stranger and the node stopped announcing itself. So strangers are not recorded.
- A dead advertised address that came to life took 70 to 95 s to reach all 14 peers. The guess was that closed nodes' requests for strangers used up the peers' visits. Sparing those changed nothing (71 s), and was taken out again.
  The likelier cause is that the node's own failed trial empties every peer's ration, which takes 50 s to refill.

# Asking the home router

Most home nodes sit behind a NAT, and are sampled only if someone forwards a port. Routers offer three protocols for that.

## Which libraries

| Option | Result |
|---|---|
| `libp2p/go-nat` or `netbirdio/go-nat`, one call for every protocol | The module proxy refused both, so neither was tried. |
| `huin/goupnp`, `jackpal/go-nat-pmp` and `jackpal/gateway` | Chosen. Each had a release in the last two months of 2026, and on Linux they link one further package, `errgroup`. |
| PCP, written here | Not done. No library for it was at hand, and miniupnpd answers NAT-PMP on the same port. A router that speaks only PCP is not served. |

goupnp's one-call discovery fetches whatever URL any device on the LAN names, through the process's default HTTP client, with its proxy settings and no limit on size.
That device would also choose the address that the node announces. So the package uses goupnp's search and SOAP parts with a client that reaches only the default gateway.

## Choices

- **A port keeps its number, or is not forwarded.** NAT-PMP hands out another number when one is taken. Accepting it would make the signed service port change at run time,
  and TCP and UDP could get different ones. Two nodes in one home are told to pick different ports.
- **Renew each minute, on a lease of ten.** Half the lease, the usual rule, would leave a node unreachable for five minutes after its router reboots, against a promise of two.
- **Advertise what the router says.** Behind `masquerade random` every peer sees another port, so the vote on the node's address never settles. With miniupnpd's three mappings in place
  and the address left to be learned, the node was still unsampled after 2 minutes, under NAT-PMP and both versions of UPnP.

miniupnpd grants leases and has one connection, so a small HTTP server plays the old modem that does neither.

## A second look, after ordinary routers' quirks

Five kinds of router defeated db8106c: one that calls a renewal a conflict, one that takes 3 s to answer, one that names its address but refuses NAT-PMP mappings, one that speaks Latin-1,
and one that answers from another address than the gateway's. A new address from DHCP was blamed on "another host". A library that has met such routers would be the natural cure, so three were weighed.

| Library | Adds to a stripped program that has HTTP and XML | Why not |
|---|---|---|
| `tailscale.com/net/portmapper` 1.102.5 | 2.4 MB and 14 modules | It is made for one UDP port, under any outside number. The service port needs TCP too, and its own number. |
| Syncthing's `lib/upnp` and `lib/pmp` 1.30.0 | 7.0 MB and 29 modules | Its size. |
| go-libp2p's NAT package 0.55.0 | Not measured | It takes a random outside port, and its router code is internal. |

So the package stays on goupnp and go-nat-pmp, and changes in these ways.

- **A protocol is judged by whether it maps**, not by whether it names an address. Peers supply the address ([proposed-addresses.md](proposed-addresses.md)), which replaces "Advertise what the router says" above.
- **A mapping carries the start of the node's key.** On a conflict the node looks the mapping up. It replaces its own, accepts one made by hand that leads to it, and names any other holder.
- **The lease is 3 minutes, not 10.** miniupnpd in its secure mode lets no host delete a mapping that leads elsewhere, and NAT-PMP never does. After a new address from DHCP, only the lease's end helps there.
- **A request that got no answer may have been granted**, so it is looked up and removed at the end too.
- **Another device than the gateway is named, not trusted.** Trusting it would let any device on the LAN choose the URLs that the node fetches.

A test that proved nothing: the first stand-in for a router with NAT-PMP switched off refused every request, and db8106c passed. It fails only if the router still names its address.

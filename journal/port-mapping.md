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

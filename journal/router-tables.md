# A home router's full table

## Problem

The manual said that a voter takes 1,800 entries in a router, and a lone one 4,500. That assumed a timeout of 30 s. Linux keeps a flow for 120 s once it has carried traffic for about 2 s, as every polled seat does.

An unchanged daemon of dc743fb voted behind a Linux router in a namespace, among 12,000 played prefixes, with no flood or churn. A full router refused new flows (`ct count over N drop`). Each figure is of one run.

| Voter | Timeout | Entries wanted | Rounds served with 1,024 entries | 2,048 | 4,096 |
|---|---|---|---|---|---|
| Closed | Default | 2,840 | 5% | 48% | 100% |
| Forwarded, seated 20 times a second | Default | 5,430 | 0% | 0% | 26% |
| Forwarded, 83 times | Default | 12,830 | 0% | 0% | 0% |
| Closed | 30 s | 1,180 | 34% | 100% | |
| Forwarded, 20 times | 30 s | 2,240 | 0% | 46% | 100% |
| Forwarded, 83 times | 30 s | 5,210 | | | 0% |
| Closed | 2 s | 220 | | | |
| Forwarded, 20 times | 2 s | 444 | 100% | | |
| Forwarded, 137 times | 2 s | 1,630 | | 100% | |

The hostile share stayed under 11%. But 13 to 96% of the household's new flows failed, and `status` said to wait for a split to heal.

## The cure

| Option | Verdict |
|---|---|
| Fewer draws | They buy the margin under 15%, and most flows are others' choice. |
| `notrack`, with stateless rewriting | No entries at all, but the rules depend on the home's addresses. |
| **A timeout of 2 s for the node's port** | Chosen: one rule for every home. |

## The advice

The sign of a full table is that polls get their votes, 99.9% here, while new draws fail. Naming the router only then would leave out every node that does not poll, or has refused for so long that it has no recent poll. A shallow split gives the same sign anyway.
So `status` names the table beside the split at any node that is behind a NAT, has a floor of 256 or more, and is cut off or has refused for 30 s. Nothing else follows from it.

`TestAFullRouterTableIsNamedAndTheManualsRuleCuresIt` has a node that does not vote and is seated 83 times a second, among 4,000 played prefixes, behind 1,024 entries. The table was named 20 s after its start. The test then loads the rule from the volunteers' page: the node takes 300 entries, and refuses no round in a minute. The rule alone left over 512 after a minute, since open flows keep their timeouts, so the page also says to flush the table.
`TestOpenIPv6IsAWayInBehindAProvidersNAT` covers the other promise of that page.

Routers that evict old flows were not tried, nor any but Linux.

## A second reading

Both tests on real routers passed again, and nothing was changed. The page's way to move a node was run without systemd: a stopped node's state, copied by `tar`, was sampled under its ID at a new address after 6 s.

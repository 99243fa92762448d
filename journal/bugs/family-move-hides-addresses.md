# In a move between families, the nodes that count both can halt

Open in a large network, and for addresses that can't be named. Found by a tester of the operator's tools.

## How it showed

Of 20 hosts, 14 had IPv6 too, and the floor was 25. After 11 had moved to `family = "ipv4"` and got new IPv6 addresses, the other three counted 21 prefixes, and served nothing. Nor did the last unmoved node, once it was restored from its key.

In a model, the first node to move from IPv4 to both families counted 20 prefixes of 38, and halted too.

## Cause

A node that counts one family [answers in the other](../one-family.md#moving-a-network). But it did not announce itself there, nor remember or list anyone. So those prefixes counted only while a peer remembered their addresses, and the floor still included them.

## Fix

That needs no second memory, since each node knows the one address that is missing: its own. While the file in force has floors for two families, a node that counts one puts its address in the other first in each of its lists. Nodes that count both audit that as any hearsay, and pass it on among themselves. They need no upgrade. The other nodes skip it, as they do any address of that family.

No rule of the draws, the count or the floor has changed. Attackers could always name their own addresses, so this only adds honest prefixes.

Every 10 s the node reads the address from the interface at which peers pull it. One of another interface would give away what a VPN hides. A network that is in no move names nothing.

| On 20 daemons | Before | Now |
|---|---|---|
| Three unmoved nodes, after the new addresses | Count 21 of 32, and serve nothing | Count 30 or more throughout, and then serve every round |
| The last unmoved node, restored from its key | Nothing in 150 s | Serves after 16 s; one of 0.8.1 after 19 s |
| The first to move to both, of 0.8.1, with only an IPv4 seed | Not run | Serves after 17 s |

## Cost

- Each list is 18 bytes longer, or has that much less room, for as long as the file keeps `moved-min-prefixes`. Anyone who pulls it learns the host's IPv6 address, even if the node has joined since the move.
- The node can't tell whether a firewall closes that address. If so, a node that counts both pings it in vain, and may drop that list. In a model of 1,000 hosts that all named closed ones, it still served 10 s after its start.

## What is left

- **A list brings one address, and a node pulls about one list a second.** A lone node that counts both, and has an empty disk, refuses for 23 to 29 s among 20 modelled hosts with both families, and for 100 to 141 s among 150. That grows with the network, so among 10,000 it would take hours. Nodes that count both share their finds, and moving still cures it at once.
- Nothing is named behind an IPv4 NAT in a move to IPv6, over a custom `Transport`, off Linux, or in a move without publishers. A host with several IPv6 addresses names its newest, which may not be the one that is open. A move to IPv6 was not run.

| Idea | Why not |
|---|---|
| Calling in the other family | The node then samples it too, which `TestHostWithBothFamiliesHasOneShareWhereOnlyOneCounts` shows |
| A node under its floor takes the file's family | Whoever holds the keys could then choose the family in which they hold most |
| It takes the moved floor, and still counts both | That floor is too low for both, so a halt would become unfair samples |
| Moved nodes pass on each other's addresses | It would be quick at any size. But unchecked they would spread lies, and checking them takes the pings and bounds of a second memory. Not built |

## Tests

- `TestALoneNodeThatCountsBothFamiliesFindsThemOrServesOnceAllCountAlike` now demands what was an expected failure.
- `TestANodeThatCountsBothFamiliesFollowsTheOpenAddressesOfThoseThatCountOne` has new addresses and closed ones.
- `TestANodeThatCountsIPv4NamesItsIPv6AddressOnlyInAMove` runs daemons.
- `TestALoneNodeThatCountsBothFamiliesOfALargerNetworkServesWithinAMinuteOrLater` is expected to fail in its first minute.

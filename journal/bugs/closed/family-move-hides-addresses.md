# In a move between families, the nodes that count both can halt

Fixed. Found by a tester of the operator's tools.

## How it showed

Of 20 hosts, 14 had IPv6 too, and the floor was 25. After 11 had moved to `family = "ipv4"` and got new IPv6 addresses, the other three counted 21 prefixes, and served nothing. Nor did the last unmoved node, once it was restored from its key.

In a model, the first node to move from IPv4 to both families counts 20 prefixes of 38, and halts too. A move to IPv6 was not run. Once all nodes count alike, either way, they serve within 12 s.

## Cause

A node that counts one family [answers in the other](../../one-family.md#moving-a-network). But it does not announce itself there, nor remember or list anyone. So those prefixes count only while a peer remembers their addresses, and the floor still includes them.

## The attempt

It takes no second memory to make the addresses known, since each node has the one that is missing: its own. In 82158d35 a node that counted one family put its address in the other into each of its lists, while the file had floors for both. It changed no format, and nodes of 0.8.1 read those lists.

| Case | Before | With it |
|---|---|---|
| Three unmoved daemons, after the new addresses | Count 21 of 32, and serve nothing | Count 30 or more, and serve every round |
| The last unmoved daemon, restored from its key | Nothing in 150 s | Serves after 16 s |
| A lone modelled node that counts both, among 20 hosts | Halts | Serves after 23 to 29 s |
| The same among 150 | Not run | After 100 to 141 s, since a list brings one address |

A tester of the fix found two regressions on daemons, so it was reverted:

- **It added prefixes that the floor had never included.** 20 hosts had IPv6 that no node used, since the only seed was IPv4. Once 16 had moved, the other four counted 35 under a confirmed floor of 15, and served on both sides of an even split. Before, all refused. More honest prefixes are harmless only if the floor grows with them.
- **One closed address stopped the timer, and the cure of a loss.** Where no IPv6 address answered, a listed one made `Core.OneFamily` true at each unmoved node. That rule rests on honest lists naming only hosts that have been heard from.

A node can't tell whether the floor has counted its address. It could name only one at which it was once challenged, but that needs stored state, and helps no node on the way back to both families.

## Other ideas

Without the rule that it calls nobody there, it samples the other family too, which `TestHostWithBothFamiliesHasOneShareWhereOnlyOneCounts` shows. The rest was not built:

| Idea | Why not |
|---|---|
| A node under its floor takes the file's family | Whoever holds the keys could then choose the family in which they hold most |
| It takes the moved floor, and still counts both | That floor is too low for both, so a halt would become unfair samples |
| A moved node announces itself to its callers in the other family | It helps no restored node, which knows nobody there to call |
| A second memory, which is announced to and listed from, and never drawn from | It would add uncounted prefixes as the attempt did. And it needs its own pulls, audits and bounds, which is a new design |

## Fix

With [a change on an announced date](../../one-unit.md) all nodes change their family at once, so none counts both while most count one. A node whose clock is far behind still can, until the timer's next file. That costs only that node, and only time.

## Tests

`TestAllNodesServeSoonAfterTheyChangeTheirFamilyTogether` and `TestANetworkChangesToIPv4AndThenEndsAHaltUnforced`.

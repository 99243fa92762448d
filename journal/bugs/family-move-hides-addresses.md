# In a move between families, the nodes that count both can halt

Open. Found by a tester of the operator's tools.

## How it showed

Of 20 hosts, 14 had IPv6 too, and the floor was 25. After 11 had moved to `family = "ipv4"` and got new IPv6 addresses, the other three counted 21 prefixes, and served nothing. Nor did the last unmoved node, once it was restored from its key.

In a model, the first node to move from IPv4 to both families counts 20 prefixes of 38, and halts too. A move to IPv6 was not run. Once all nodes count alike, either way, they serve within 12 s.

## Cause

A node that counts one family [answers in the other](../one-family.md#moving-a-network). But it does not announce itself there, nor remember or list anyone. So those prefixes count only while a peer remembers their addresses, and the floor still includes them.

## What was tried

Without the rule that it calls nobody there, it samples the other family too, which `TestHostWithBothFamiliesHasOneShareWhereOnlyOneCounts` shows. The rest was not built:

| Idea | Why not |
|---|---|
| A node under its floor takes the file's family | Whoever holds the keys could then choose the family in which they hold most |
| It takes the moved floor, and still counts both | That floor is too low for both, so a halt would become unfair samples |
| A moved node announces itself to its callers in the other family | It helps no restored node, which knows nobody there to call |
| A second memory, which is announced to and listed from, and never drawn from | This would mend it. It needs its own pulls, audits and bounds, which is a new design |

## Tests

`TestALoneNodeThatCountsBothFamiliesFindsThemOrServesOnceAllCountAlike` is expected to fail in its first half, and checks the cure.

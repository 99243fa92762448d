# A network halts when it loses a fifth of its prefixes

A limit. Known from the design. [Draws that follow need](../../draws-by-need.md) have since moved it to between 23 and 26%, for nodes that are asked often.

## How it showed

Every node refuses once a fifth of the prefixes is lost, or about a ninth if the attackers go silent too, until a person accepts the loss.

## Cause

To a node, a loss looks like a cut in which the attackers have stayed. With 78% left they have 12.8%, and luck adds over 2 points for the worst node.

## What was done

It is the price of fairness, so only the cure was mended: see [cure-is-a-no-op](cure-is-a-no-op.md). In the audit's trial `signed`, all nodes served within 7 s of that file.

## Tests

`TestTheLossOfThreeTenthsHaltsTheRestUntilALowerFloorIsConfirmed`.

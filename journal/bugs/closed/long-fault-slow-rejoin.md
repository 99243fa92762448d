# In a loss, a long fault uses up the haste that its end needs

Fixed. A tester of losses found it on real daemons.

## How it showed

After 70 s without a link, in a loss of 24%, five of eight daemons took from 68 to 121 s to serve.

## Cause

`Gate.Close` allows haste for 45 s from the stop, even while the link is down. A pause gives none.

## Fix

[Haste follows the latest tries](../../gate-by-draws.md#starts), and has no deadline. There was a second cause: while its link was down, the node forgot every unproven host that it tried, and so really lacked three points afterwards. It now forgets nobody while nobody answers. Eight daemons took from 18 to 26 s.

## Test

`TestNodeInALossServesWithinAMinuteOfEveryFault`.

# A node that is pressed late refuses at first a pace that it can serve

Open. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it shows

With 21% of 3,000 prefixes lost, a node requires a pace of 34 to 38. But 5 of 12 required 41 to 44 when they became pressed, and so refused a caller of 40 samples a second for 12 to 55 s. No sample is unfair.

## Cause

Just under its floor a node is pressed by a run of unlucky draws, or by the answers that it has lacked. Its count is then too low, and the pace follows the count with a lag of 30 s. Those that were pressed within 20 s, by the loss itself, did not overshoot.

The pace now follows a smoother count. Few nodes still overshoot.

## What is left

The count could leave out the tries that pressed the node, as it does those of a proof. That would serve a slow caller for longer in a cut that is really deeper, and was not built.

## Test

`TestNodeThatIsPressedLateRefusesAtFirstAPaceThatItCanServe` is expected to fail. `TestNodeServesOnlyAsDeepAsItsSamplesAllow` demands every round from 90 s on.

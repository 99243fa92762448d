# A young node in a cut could say that it was catching up

Fixed. Found by the simulator, on a fresh seed.

## How it showed

In `sim floor-half-cut --nodes 300 --seed 640106`, at 0c86666f, one node refused 28 rounds of a deep cut with `catching_up`. It gave no wrong sample, but under that reason it gives no partial rounds either.

## Cause

The node had served for 55 s under a stale floor, and the cut had lowered its first usual size. So it required 144 prefixes, and counted 140 to 144. Its peers' warnings barred a proof. But it named them only while it counted enough, and otherwise left the reason to its own draws, which so near the requirement showed nothing.

## What was done

A node that warnings hold back says `cut_off`, whatever it counts. Only the reason changed, and with it the partial rounds: no packet, draw or proof. That run now keeps every promise, with the same figures.

## Test

`TestAWarnedNodeSaysCutOffThoughItCountsAboutWhatItRequires`.

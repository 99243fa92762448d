# With a mostly dead memory, a node can pass 15%, and is slow to serve again

Fixed. It was a known limit, which a tester showed on real daemons.

## How it showed

The network fell from 20,000 prefixes to 1,600, and the floor was lowered. Under cuts 3 of 128 daemons passed 15%, and the first round came up to 85 s after the new floor. [Echo hosts](echo-hosts-bias.md) brought the same state about at will.

## Cause

The gate asked whether enough prefixes were live, and not whether enough draws were answered. The floor leaves room for the luck of 6,000 draws in 5 minutes, and such a node had a few hundred. It forgot the dead only as it drew them, 40 a second.

## Fix

- A node starts to serve only with half of its slots held or about to be, and stops under two fifths (`view/ready.go`).
- Under two thirds it may try three times as many prefixes.
- If it has refused for 5 s with enough live prefixes and under a quarter of its draws answered, it treats its memory as a disk and learns afresh, from its latest winners and its seeds (`core/relearn.go`). That happens at most once in 2 minutes. A cut does not set it off, since too few are live then.

In the modelled network a node serves 15 to 19 s after the new floor, for falls from 18,000 prefixes to 2,000, 800 and 200. Of 140 real daemons the median served after 16 s and the last after 36 s, and the worst share under cuts was 12.4%.

## Test

`TestNodeDealsOnlyFromManyDrawsWhateverFillsItsMemory` and `TestNodeForgetsTheDeadAndServesFromAFullViewWithinAMinute`.

## Cost

Whoever can fill a memory with ten times as many dead prefixes as live ones makes the node refuse until it has learned afresh. With fewer, they can make it try up to 120 prefixes a second in place of 40. Just over two fifths, a view rests on about 8 draws a second while those tries clear the memory.

## What was tried

One threshold for starting and stopping made nodes flap. Refusing and trying harder, without learning afresh, still did not serve within a minute of a fall to 200 prefixes.

# With a map, a crowd that leaves slowly stops a node for minutes

Fixed, in two steps. Found by a tester of the core.

## How it showed

3,000 prefixes visited 1,000 at 50 capped providers, and left over 60 to 150 s. Each of six daemons refused for 25 s, served for 10 to 35, and then refused for 65 to 111 s more. 0.8.1 did so too.

## Cause

[A fresh start](map-crowd-halts.md) learns the part of the crowd that is still there. When that had left too, the node could make no other for 2 minutes. The same followed a cut that had brought on a fresh start shortly before a crowd left.

## Fix

That wait keeps attackers from having a halted node start afresh again and again. So it now ends once the node has served. The next fresh start still takes 15 s of a cut, and a new proof, so no sample can become unfair. The other two causes of a fresh start keep their wait.

The tester's six daemons now refuse twice, for at most 23 to 31 s in two runs.

## Cost

With a map, a node whose capped providers are cut off repeatedly can now start afresh in each cut of over 15 s, where it did once in 2 minutes. Each costs a crawl, and its heal is that of a restart.

## What that left

A node that did not get to serve between the two still waited. With a crowd of 8,000 that left over a minute, a modelled node refused for over a minute on 10 seeds of 30, and once for 145 s. Over 150 s it did on 2. With 3,000 it did on none of 40.

A shorter wait within a halt would mend that. But liars can feign the dead, and could then break off the 65 s that a start under the floor takes. With a wait of 75 s the test's node refused for 100 s, for 144. That is still over a minute, and leaves such a start only 10 s to spare, so it was not kept.

A fresh start can also keep a last part of the crowd that is [too small to be noticed](../open/left-crowd-keeps-the-caps.md). Three daemons of twelve counted under 900 a minute after the last had left, and gained about 30 a minute.

## The second fix

The waits between the fresh starts of one halt now double from 20 s to 2 minutes. An early one needs tries that lie clearly under the line, and [enough silence in capped providers to make up for that](../../cheap-heals.md#under-a-map). So named ghosts break off no start that could succeed. Attackers who go silent can, but their silence does that anyway.

With 8,000 who left over a minute, the longest refusal of 20 modelled nodes fell from 140 s to 42. The last one served again 22 s after the last guest had left, for 114. The price is up to three more crawls in the first 3 minutes of a halt in which liars feign that sign.

## Tests

`TestACrowdThatLeavesSlowlyStopsNoNodeForAMinute`, `TestACrowdThatLeavesSoonAfterACutStopsNoNodeForAMinute` and `TestACrowdWhoseRestLeavesDuringAFreshStartStopsNoNodeForAMinute`.

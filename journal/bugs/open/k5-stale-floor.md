# Under a stale floor a newcomer's samples can all be hostile

A limit, for a newcomer that reaches too few honest nodes which have known the whole network. Known from earlier work, and shown on real daemons by a tester of the known bugs. [One size](../../one-size.md) has replaced the warnings and the fading below, and ended the confirmed floor under which even an old node drew 18%.

## How it showed

Under a tenth of the right floor, newcomers with only hostile seeds drew 100%. Under half, ones that started in a cut drew 22%. Nodes that had served and were then cut to 68% drew up to 15.3%.

## Cause

A newcomer has only its floor. The others required two thirds of their usual size, at which attackers have exactly 15%, with no room for luck. That size also faded during a cut.

## What was done

A node requires four fifths of its usual size, as a right floor would, and the size does not fade while it refuses, nor under what it sees. All 16 daemons that had served then refused in the cut. [k19-passing-crowd](../closed/k19-passing-crowd.md) is the price.

A second reader saw that a newcomer which starts in a cut has more than its floor: its honest peers are refusing. So a node that is cut off, and whose usual size requires more than its floor, sets the flag Warning in its Answers. A node without a usual size refuses with `cut_off`, though it [gives partial rounds](../closed/warned-gives-no-partial.md), while over a third of its latest 160 answered draws carry it (`reach/warning.go`). Among 100 modelled nodes cut to 45 under a floor of 40, the newcomer then gave no sample in the cut, where it had served. One that was already serving stopped 9 s after the cut. The lab's `floor-half-cut`, which broke fairness at such nodes, keeps every promise.

Attackers hold at most an eighth of a right floor, so their warnings stop nobody. A warning is never passed on, so none outlasts its cause. `reset-reach`, or a higher `shrunk-at` that is reloaded or published at that node, makes it ignore warnings until it has a usual size, also after a restart within a day. Earlier releases neither send nor heed them.

It costs this: while over a third of a network refuse after [a passing crowd](../closed/k19-passing-crowd.md), newcomers and nodes that restart wait with them, and attackers can make up a tenth of that third.

A node that came back with a usual size as stale as its floor used to heed no warning, and served in that cut. After a restart or a pause of hours it now heeds them until it has served for 50 s. Two daemons that came back into a split then both refused. If it falls short of its own size, it also warns others.

A reset was saved as 49.5 s of service without a size, and read back as 49 s, so a young node that restarted heeded warnings again. Memory format 4 has a byte for it. An earlier release ignores that memory after a downgrade.

## What is left

A newcomer still serves if two thirds of the peers in its reach are hostile, new, or of an earlier release. Churn brings that about in a cut of half an hour, as [a second reader showed](../../changed-tests/size.md#the-limits). A node that refuses could pass on the size that it was told. But a lie would then keep itself up among those who had believed it.

With only hostile seeds it draws 100%, and no rule in the node can mend that. Take a small, honest network whose size makes the floor right. Its newcomers must serve within a minute. Attackers with as many prefixes can run honest nodes there, and hide the rest. The newcomer then gets the same packets in both worlds, and has the same file, so it serves in both. Only outside knowledge helps: a fresh floor, or an honest seed. A date in the file would halt every newcomer of a healthy network whose publishers are late.

A cut that deepens by 2% a day, and takes in the timer's node, still wears the usual size down. It looks like a network that shrinks.

## Tests

`TestANewcomerInACutIsProtectedOnlyAsFarAsItsFloorIsRight` states the limit, among peers that state no size. `TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord`, `TestAConfirmedFloorLetsNoNodeServeInACutAfterAGrowth`, `TestANewcomerWithAStaleFloorGoesByTheSizeThatItsPeersState` and `TestStaleFloorFailsNoNodeInASplit` hold what is mended.

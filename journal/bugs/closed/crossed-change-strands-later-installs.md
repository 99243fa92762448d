# A node that starts from a file after a crossed change of keys never follows the timer

Fixed. Found by a reader of [the fix for crossed files](crossed-rotation-strands-nodes.md), whose tests all start from the network's first file.

## How it showed

Bob was replaced, and another file was made, where nobody had heard of his last publication. The timer repeated that publication. A newcomer that installed the later file refused every file of the timer, and so lacked those settings. It was shown on whole nodes in virtual time, and not on daemons.

## Cause

A crossed file counts only beside the change of keys that crossed it, which such a node must fetch. It asked for that only from peers of its own version, and could reach theirs only with it.

Two more faults lost what a node had fetched. A transfer that had begun earlier put back its own copy of the chain, without the change. And a start judged the kept crossed files before it had read the kept changes, so it dropped them, and could not pass them on.

## Fix

A node that has refused a peer's file asks for the change that it lacks, in one of four transfers. A transfer keeps the changes that came meanwhile, and a start reads them first.

At first the node asked at each draw of such a peer, beside its transfers. Those used up the same budget, and four of ten newcomers never asked.

## Tests

`TestANodeThatStartsFromAFileAfterACrossedChangeOfKeysFollowsTheTimer` and `TestACrossedFileAndItsChangeOfKeysOutlastATransferAndARestart`.

## Cost

After a refusal, a node that lacks an earlier change spends a quarter of its transfers on that. It sends no more, and peers of 0.9.2 answer it.

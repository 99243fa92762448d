# A draft that `publish` refused can halt the network later

Open for a node that has missed the later files, and is given the draft. The rest is mended. Found by a tester of [signed files](../files-at-once.md).

## How it showed

Two publishers signed the floor 16, which `publish` refused after a loss. Later it said that the floor had been replaced. Then one volunteer restarted on the draft, and 0 of 12 served. On 0.7.1 all did.

## Cause

No person had set the floor since, so the draft had its latest origin. `publish` compared only values, and a local file was merged whatever its rank.

## Fix

`publish` works out the merger. If the file would count, it says so, and that setting the values again ends that.

A node marks on its disk every file that counts beside the newest, and after a start or a reload only those do. So installing an outranked file does no more than publishing it.

A node that has never had another signed file than its local one drops that for a later one, unless it was published there. A mark on its disk tells a restart so.

## Tests

`TestInstallingAnOutrankedDraftDoesNotPublishIt` and `TestANewNodeThatStartsFromAnOutrankedDraftDoesNotPublishIt`. `TestALateNodeThatIsGivenAnOutrankedDraftDoesNotPublishIt` is expected to fail.

## Cost

A few files are on the disk twice. A cure that is only shipped has no effect at a node that has a file of a higher rank, as on 0.7.1. Nor does it outlast such a file if only new nodes have it.

## What is left

To a node that is behind, the draft looks just like a cure that was published in a cut, which must count. Only a last signature at publication could tell them apart. Then installing a signed file would no longer publish it, as is promised, and no file that is signed already would count. Until then a draft with all its signatures is as good as published, and `publish` says how to end it.

# A draft that `publish` refused can halt the network later

Open for a node that starts from the draft without kept files. The rest is mended. Found by a tester of [signed files](../files-at-once.md).

## How it showed

Two publishers signed the floor 16, which `publish` refused after a loss. Later it said that the floor had been replaced. Then one volunteer restarted on the draft, and 0 of 12 served. On 0.7.1 all did.

## Cause

No person had set the floor since, so the draft had its latest origin. `publish` compared only values, and a local file was merged whatever its rank.

## Fix

`publish` works out the merger. If the file would count, it says so, and that setting the values again ends that.

A node marks on its disk every file that counts beside the newest, and after a start or a reload only those do. So installing an outranked file does no more than publishing it.

## Tests

`TestInstallingAnOutrankedDraftDoesNotPublishIt`. `TestANewNodeThatStartsFromAnOutrankedDraftDoesNotPublishIt` is expected to fail.

## Cost

A few files are on the disk twice. A cure that is only shipped has no effect at a node that has a file of a higher rank, as on 0.7.1.

## What is left

At a node with no kept files the draft is the newest for a moment. To its peers that looks just like a cure that was published in a cut, which must count. Telling them apart needs a last signature at publication, as changes of keys have. That was not built.

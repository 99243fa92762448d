# A node that never saw a change of keys takes an old draft

Open, unless the node missed the change and most of its peers have it. It is what remains of [old-draft-revives-key](old-draft-revives-key.md) and [draft-passes-gap](draft-passes-gap.md), and was found while mending those. b4fec10 takes such a draft at every node.

## How it showed

Publishers replace a key, and by mistake later sign a file with the old list. Nodes that saw the change refuse it. These took it, and obeyed the replaced key until both lists sign a later file:

- a node that was off during the change, and is offered the draft first;
- a node whose first file is the change, if that has no `publishers-at`;
- a node that missed both the adding and the dropping of a key, if no `publishers-at` tells of that.

## Cause

The draft has the signatures that the node demands and a higher serial, and undoes nothing that the node knows of.

## What is mended

A second reader saw that the first node still obeys the old list, so it loses nothing by leaving the draft for a change that this list signed. It now does, once most of its draws have had another file for a minute. It asks drawn peers for the files that it has leaped over, and takes one after which it would have refused its newest. That also frees a node at which an everyday file won a tie with the change. It never goes behind its local file, or behind another change.

Among 12 daemons, the late one had the change 63 s after it came back, kept it over a restart, and refused the replaced key. Before, it still had the draft after 150 s, and took that key's file.

## Cost

A node's serial can go down, with the floor of that file, which is the one that its peers had. A node that is apart fetches up to four files every 10 s, out of its budget for drawn peers.

## What is left

Anyone can replay a change that was signed and then given up. Without the wait for most peers, three nodes with such a file began to take ten others back to it. So where half of the nodes or more took the draft, they keep it. An attacker can still replay such a change to a node that is apart, or whose draws it mostly answers.

To the other two nodes the draft is an honest change by b4fec10's steps for a stolen key. Refusing every change without `publishers-at` would leave the stolen key in force at those nodes instead. A second reader agrees. The runbook sets `publishers-at`, which ends both cases.

## Tests

`TestANodeThatTookAnOldDraftGoesBackToTheChange`, `TestAChainLeavesAnOldDraftForTheChangeThatItMissed`, `TestAChainGoesBackToNoOtherFile` and `TestAChangeThatWasGivenUpTakesNoNetworkBack` hold what is mended. `TestANodeThatNeverSawAChangeTakesAnOldDraft` and `TestANodeThatMissedAKeyAltogetherTakesADraftWithIt` show what is left.

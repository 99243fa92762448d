# A node that never saw a change of keys takes an old draft

Fixed by [numbered lists of keys](../../key-succession.md), from a network's first numbered list on. It was what remained of [old-draft-revives-key](old-draft-revives-key.md) and [draft-passes-gap](draft-passes-gap.md). The sections before "The redesign" describe dc743fb.

## How it showed

Publishers replace a key, and by mistake later sign a file with the old list. Nodes that saw the change refuse it. These take it, and obey the replaced key until both lists sign a later file:

- a node that was off during the change, and is offered the draft first;
- a node whose first file is the change, if that has no `publishers-at`;
- a node that missed both the adding and the dropping of a key, if no `publishers-at` tells of that.

## Cause

The draft has the signatures that the node demands and a higher serial, and undoes nothing that the node knows of.

## Why no fix seems possible

To the first node the draft is an everyday file. Leaving it for the change, which has a lower serial, is what [a thief of replaced keys](../open/k29-late-node-captured.md#why-no-fix-seems-possible) would ask too.

To the others it is an honest change by b4fec10's steps for a stolen key. Refusing every change without `publishers-at` would leave the stolen key in force at those nodes instead. The runbook sets `publishers-at`, which ends both cases.

A second reader agrees for the last two nodes, but not for the first: it still obeys the old list, so a thief of those keys can already capture it with a higher serial. It could therefore leave the draft for a change that this list signed, with a higher `publishers-at` than the draft's.

## What did not work

That was built, as "Leave an old draft for the change of publishers that a node has missed", and undone. A node whose draws had mostly had another file for a minute fetched the files that it had leaped over, and went back to a change after which it would have refused its newest.

Among 12 daemons, the late one then had the change 63 s after it came back, kept it over a restart, and refused the replaced key. Without it, that node still had the draft after 150 s, and took that key's file.

But anyone can replay a change that was signed and then given up. Without the wait for most peers, three simulated nodes with such a file began to take ten others back to it. With the wait they took none, but an attacker could still aim the file at a node that is apart, or whose draws it mostly answers. That breaks the promise that a node takes no older file, and trades a publishers' mistake for an attack. Nor did it help where half of the nodes had the draft.

## The redesign

An old draft has a lower rotation than the change, which outranks its serial. A change that was signed and given up can't be replayed, since it lacks its proposal's signature. A node that a draft has carried past an unnumbered change goes back for that change, but only on the way to a numbered one. `network set` and `update` demand the first rotation.

## Tests

`TestNoNodeObeysAReplacedKeyOnceItHasMetAPeerThatKnowsBetter`, `TestAChangeOutranksEverySerial` and `TestTheFirstNumberedChangeReachesANodeThatAnOldDraftHasCarriedPastAnEarlierOne`.

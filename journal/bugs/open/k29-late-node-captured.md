# A thief of replaced keys captures a node that missed the change

Open for a thief of most keys. That is a limit, which [the threat model](../../../docs/threat-model.md#publishers) states. Known from the design of signed files.

## How it showed

A node that has not taken a change of publishers takes the thief's file, and then refuses the honest one.

## Cause

To that node the stolen keys are the keys in force.

## Why no fix seems possible

Take a node that holds change X, and is shown change Y. The same old keys have signed both. Either X is the thief's and it should switch, or Y is, and switching gives a replaced key its power back. It must act alike wherever it sees the same:

- Nothing in the files differs. Whoever holds the old keys picks the serial, `publishers-at`, any date, the new keys and their signatures, and by retrying the digest. Old keys that leak later can add any number of signatures.
- Nor does the order of arrival: X came first in both cases.
- Nor does what peers hold, even by fair samples. Most hold Y if this node was late. They also do if the honest X reached only a few nodes before the thief's Y reached the rest. Siding with the most prefixes would end the first case, and in the second undo the change at the only nodes that had it. It would also hand a node's publishers to a thief who can cut it off under a stale floor.

So a rule that frees a captured node breaks the promise that a replaced key has no power over a node that took the change. Only something that the thief lacks can decide, which is a new local file. A recovery key in the first file would be another, but no file in use has one. A captured node does warn that most peers have another file. None of these rules was built.

## What narrows it

With [numbered lists](../../key-succession.md) the thief needs over half of the publishers' keys, which can stay offline. A timer's key captures nobody. TUF has the same limit for its root keys.

## Honest rivals

Publishers could once make two such changes themselves. [Both ways are gone](../../last-signature.md#rivals):

- A signer could give `--abandon`, and sign a second change with the same number. Now the second has a higher one, and needs most of the first one's publishers, so every node takes it.
- Before the first rotation, an old draft could change the keys. Nodes no longer take a change without a rotation.

A copy of a key that lacks its record can't know what the original has signed, and acts as a thief's would.

## Tries at refuting it

A second reader tried these, by reasoning.

| Idea | Why it fails |
|---|---|
| Each change names a key for the next, which is destroyed once it has signed | It stops keys that leak after their replacement, and so does destroying those. It must be stored until the next change, so a thief who comes before that takes it too, and losing it ends all changes. |
| A recovery key in the first file | The node is captured all the same, until somebody signs a cure. It is a new power, whose thief is this bug again with one key, and it helps no network that has launched. So it is a feature. |
| A late node waits until most of its draws have the change | It is captured in a cut, or before the honest change has spread. And no change could begin to spread. |
| A node that has seen two rivals obeys neither | Replaced keys could then cut any node off from its publishers. |
| Before the first rotation, demand a majority | Real changes of earlier releases lack it, and a newcomer would obey the keys that those replaced. |
| Nodes hold the signers' pledges, in place of a file beside the key | Rivals are made on two sides of a cut, where neither side has the other's. |

## Tests

`TestAThiefOfMostKeysCapturesANodeThatMissedTheChangeUntilItGetsANewLocalFile`, and `TestNodesAgreeInWhicheverOrderAThiefsChangeAndThePublishersCome`, which is expected to fail. For honest rivals, `TestAllChangesThatSignersCompleteWhileCutOffFromEachOtherConverge`.

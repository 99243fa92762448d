# A last signature for every draft, and rivals that converge

It builds on [key-succession.md](key-succession.md) and [files-at-once.md](files-at-once.md).

## The problem

Four bugs had one cause: a node had to guess something that the publishers knew.

| Bug | What the node could not know | What it cost |
|---|---|---|
| [A refused draft](bugs/closed/refused-draft-never-dies.md) | Whether a file with all its signatures had been published | 0 of 12 nodes served |
| [More signatures](bugs/closed/stricter-keys-undo-cure.md) | Whether two keys had signed before or after three were demanded | 0 of 13 served |
| [Rival changes](bugs/open/k29-late-node-captured.md) | Which of two changes from one list the publishers meant | A split for good |
| [A forgotten change](bugs/closed/change-behind-new-list-forgotten.md) | Whose signature the change before its own file has | A late node needs a new local file |

## Drafts

Only the last option was built. The others were reasoned through.

| Option | Outcome |
|---|---|
| The maker holds back her own signature until `publish --key` | It needs no new format, and protects nodes of 0.8 too. But any other two signers complete the draft, a lone publisher could never sign offline, and a timer beside a node that has the half signed draft installed publishes its floor. |
| `sign` leaves out the `offer` signature, and `publish --key` adds it | No new key either, but every documented `publish` would need a publisher's key beside the node. |
| `publish` adds a stamp that needs no secret | It stops an installation. A volunteer who runs `publish` on the draft at a late node still halts the network. |
| The node at which the draft was made signs last | It needs no file. But after an error the publishers could not try another node. |
| Every draft has a `proposal`, as a change of keys does | Nodes of 0.8 would refuse drafts too. But their `publish` refuses the complete file, and one that starts from it takes it for the last change of keys, and so forgets the true one. |
| **The kept line names a key in the maker's folder** | Chosen. The runbook's commands stay as they were. |

The name could not be a setting, since 0.8 starts from no file with an unknown one. Nor could it be a comment of its own. The timer of 0.8 would copy that into its next file, which nodes of 0.9 would then refuse as a draft. The kept line is the one thing that every release replaces, and that an edit by hand voids.

`draft.key` is not destroyed, unlike `proposal.key`. Two drafts may wait at once, and after a lost verdict the same file is published again. It gives no power without the publishers' signatures. A command that has enough keys makes no draft, so the timer writes nothing.

Two wrong guesses:

- At first `sign` left a file without a rotation unmarked, since that has no say beside a later one. But it wins if there is no later one yet.
- With drafts inert, the mark for a "shipped" local file seemed needless, and went. It had also kept out a first file that was made twice with the same keys: the discarded one has the higher origin half of the time. In a test its floor of 6,000 replaced 100, and outlasted the timer's runs. A first file now counts only where it is installed.

## More signatures

| Option | Outcome |
|---|---|
| A file needs only the signatures of its own rotation | The cure stays, but `min-signatures = 3` would be untrue until three keys had set every topic anew. |
| The same, until the next file | The timer's next file then takes the cure back. |
| A change that raises the number must give the floor | The old floor still returns, and is only called the publishers' wish. |
| **The number is fixed at launch** | Chosen. |

Raising it bought little. A timer's key alone can set any floor, and a change of keys needs over half of the list whatever the number. Publishers who fear a leak replace keys. A file that needed a replaced key is still dropped, since it can't be told from its thief's.

## Rivals

A node can't choose between two changes of one number: any rule that it could apply, a thief of the replaced keys could meet. So signers must see to it that the second change *follows* the first, whether or not that was published.

| Option | Outcome |
|---|---|
| The lowest digest wins | Replaced keys can win that for ever. |
| The second change names the first, and one key that is in both lists signs | One stolen key in force and one replaced key would then undo a change. |
| Of two changes with one number, a node takes the higher rank if most of its own list has signed | Safe, but the higher rank may lack those signatures, and 0.8 takes neither. |
| A signer refuses until most of the rival's list has signed | Two signers with the same record wait for each other. |
| **The second change states the rival's list, has a higher number, and needs most of both lists** | Chosen. Nodes of 0.8 already take such a change. |

A key's record now holds the list of each draft that it has signed, since a maker may have redrafted. Any two majorities share a key. That key signs the second change only if it states every such list, and prints the flag that does so. Nodes demand the stated lists' signatures as well, or a liar could strip those and leave copies that the rival's nodes refuse.

The first stated list is the one in force. That tells a node which numbers were skipped, and whose signatures the change before has, even if a file that was written by hand lies between.

`publish` doubted a change at any node that did not serve, lest it had missed a rival, unless the node reached its usual size. A young node that a thief had halted has no such size, so his cure needed `--force`. The records now deal with rivals, and the doubt is only for a node that does not reach the change's floor.

If most keys of the rival's list are lost, no rule can move its nodes. Signers who know that it was never published take its line out of their records.

`TestAllChangesThatSignersCompleteWhileCutOffFromEachOtherConverge` has three publishers, each with a node that hears no other, draft, sign and publish at random, and do as the errors say. In its five seeds, 9 complete changes have a rival. Nodes get them in ten random orders, and always end with the last. With the demand for the rival list's signatures taken out, it fails. Its first version did not, since its changes only added keys, and nearly everybody signed them.

## Changes without a rotation

Releases before 0.7 changed keys without a number. Nodes followed those by five guesses at which were old drafts, and a transfer could rewind to look for one. They were the other way to honest rivals, and no command has made one since 0.7. All that is gone, and so is the rule by which later settings stood in for a change that 0.6.0 had not kept. A stored change of that kind still opens, by one line.

The cost is that a new node with a file from before such a change stays with the replaced keys, so such a network must ship a recent file.

## The runbook

Its commands had been tested one at a time, each after a wait for the right census. A trial user did not wait, and the command for a growth failed her for six minutes. One test now types the page's blocks into one shell, from the rehearsal's launch to a stolen timer's key. It repeats a step each second until that succeeds, and no refusal on the way may mention `--force`. In one run on three cores, the growth from 20 nodes to 30 was published 7 s after all served, and the loss of 12 was published 21 s after all had halted. The whole took 92 s.

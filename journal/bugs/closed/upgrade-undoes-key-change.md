# A change of keys that the fifth release signed is lost after one with `publishers-at`

Fixed by [numbered lists of keys](../../key-succession.md), from a network's first numbered list on. Found by a tester of the signed files. It was what remained of [restart-undoes-key-change](restart-undoes-key-change.md). The sections before "The redesign" describe dc743fb.

## How it showed

Nodes of b4fec10 took serial 2, with `publishers-at`, and then 3 and 4 from b4fec10's `sign`. Serial 4 replaced a key. All were upgraded. Those that were given file 2 as their local file fell back to it, a newcomer stuck there, and all five took a file of the replaced key, in two runs of two.

## Cause

b4fec10 can't sign `publishers-at` and does not keep file 3. Straight after file 2, a change without that key looked like an old draft.

## What is mended

A file that the fifth release has signed is judged by what it undoes, where the node can tell that: its chain starts at serial 1, and has [no gap before a change](draft-passes-gap.md). A file that the node took after it had the local file's publishers stays, unless the chain shows that it undoes a change. In the tester's case all 13 daemons then had serial 4, and refused the replaced key.

A node knew that there was no gap only until a reload or a restart, and a newcomer never did, if an everyday file came just before the change with `publishers-at`. A tester showed that on daemons. That file is now kept and passed on, if the change [alters nothing else](thiefs-file-passed-on.md). So each such change takes two of the chain's 256 places, and a late node fetches one more file for it.

It also costs this: a node of b4fec10 that took [an old draft](old-draft-revives-key.md) signed by that release, and has no signed file from before the change, keeps the draft when it is upgraded. Its peers with the first file do too. A tester showed that on daemons. The disk is the same in both cases, so one must lose, and b4fec10 had that draft in force already. `TestAnUpgradedNodeWithoutHistoryKeepsAnOldDraftThatItHadTaken` shows it, and is the case that `TestAnOldDraftUnderALaterSerialUndoesNoChange` gave up.

## What is left

A new node that starts from file 2 does not know which list that replaced. The change and an old draft then differ in nothing: each lacks `publishers-at`, names a key that is new to the node, and has the signatures in force. Taking both failed all four cases of `TestAnOldDraftUnderALaterSerialUndoesNoChange`. So it refuses both, and warns that its peers have another file. The next file with a higher `publishers-at` reaches it, if enough of its publishers sign that. b4fec10 can't start from file 2 at all.

The same goes for every node if publishers have skipped the serial before a change. It goes for new and restarted nodes if a change without `publishers-at` followed an everyday file, since b4fec10 has not kept that file, or if one with it also altered another setting. And it goes for a newcomer that fetches the change from a peer of b4fec10, for the same reason. In the tester's mixed network one of two newcomers still missed the key change, and neither node that had reloaded did. With the peer of b4fec10 stopped, none did.

A first fix asked less, and [let an older draft in](older-draft-passes-publishers-at.md).

## The redesign

The first numbered change reaches every node of whose list most keys have signed it, whichever unnumbered files that node took or refused. `publish` doubts it unless most keys have signed of each list at which a new node would stop. After it no earlier release can change keys.

## Tests

`TestTheFirstRotationUnitesNodesWhateverUnnumberedFilesTheyTook`, `TestTheFirstRotationIsDoubtedIfANewcomerCouldNotReachIt` and `TestTheFirstNumberedChangeReachesANodeThatRefusesAnEarlierOne`.

# Numbered lists of keys

It supersedes what [signed-file.md](signed-file.md) and [one-decision.md](one-decision.md) say of changes of keys, of the limit on serials, and of offers. [last-signature.md](last-signature.md) supersedes what it says of `--abandon` and of changes without a rotation.

## The problem

A file did not say which list of keys it followed, so a node guessed that from the files that it had happened to see. The guess had grown to five refusals, two exceptions and a wait, and five bugs were still open: [1](bugs/closed/unseen-change-old-draft.md), [2](bugs/closed/upgrade-undoes-key-change.md), [3](bugs/closed/thiefs-file-passed-on.md), [4](bugs/closed/k29-rival-publishers.md), [5](bugs/closed/k29-neighbour-holds-file.md). In 1,000 random histories that were rich in old drafts, a late node ended with other keys than its peer 194 times. A prototype of 68 lines, with the rule below, never did.

## Which file follows which

| Option | Outcome |
|---|---|
| A hash-linked log of all files | Not built. Any two files published at once fork it, and a late node fetches every daily floor. |
| go-tuf | Not used. It needs a later Go, brings in sigstore, and enforces expiry, while nodes trust no clock. |
| Each file names the hash of the last change | The prototype. But nodes that earlier releases had left with different lists could never meet again, nor could rivals. |
| **Each list has a number, and list N+1 is signed by list N and by itself** | Chosen. It is TUF's rule for a root, which has no hash either. A change that most of two lists sign reaches both. |

`go test ./internal/node/policy/netfile -run NoNodeObeys -v -histories 1000` offers a late node old drafts, abandoned changes and thieves' files, from peers and publishers and among restarts. Then it meets one peer. 98 of the 1,000 first took a thief's change. The other 902 all ended with the peer's file, 167 of them after holding a stray one.

Three things stay for earlier releases:

- Until its first numbered list a node follows unnumbered changes, by signatures, serial and a rising `publishers-at`. Otherwise a newcomer could not get from an old first file to the present keys.
- A file from the node's own disk needs only the signatures that every release demanded. dc743fb keeps no change that leaves the publishers as they are, so its disk can skip a number. And anyone who passes it a change can drop the signatures that it does not demand. With the strict rule an upgrade would fall back to replaced keys.
- Serials go on rising, and `rotate` raises `publishers-at` where a file has it.

The number travels in the flags byte of Fetch and Piece, which earlier releases send as zero and ignore. A new kind of packet was planned, and would have needed a probe for who speaks it. The price is a last rotation of 254, near the 256 files that a node could already keep.

## Only the newest settings

The prototype ignored the settings in a change. Then a thief's floor stays in force until a second file, for which the signers must meet again. And a flag for "keys only" would let a liar leave a node with the newest edition and older settings. So a change is a whole file, and a transfer collects all that a peer has, checks it on a copy of the chain, and takes it at once. A transfer that breaks off brings nothing.

## Rivals, and abandoned drafts

Nodes can't settle rivals, since a thief's looks like an honest one. Signers must prevent them.

| Option | Why it fails |
|---|---|
| A majority signs, and each key signs one successor | One typo uses up a key. With one key of three lost, no change is ever possible again. |
| A higher ballot wins at the nodes | Replaced keys can sign a higher ballot. |
| The later proposer first completes the earlier draft, as in Paxos | That draft may name keys that nobody has. |
| Drafts expire | The cure for a theft then waits for a clock. |
| Whoever signs last asks a node | No key could stay offline. |

These were reasoned through, and none was built. What won: a draft names a key made for the occasion, which signs last, at the moment of publication, and is then destroyed. So an abandoned draft is inert, whoever has signed it. Each publisher's key is pledged to one such key for each number, not to one text, so its maker can redraft freely. Two majorities share a key, so only one maker can finish.

If the maker vanishes, nobody can tell whether she published in a cut. So a signer states it, with `--abandon`. Even then a rival needs her to publish at a node that has not heard of the other change, and `publish` doubts a node that does not serve.

It costs a network with one of two keys its ability to replace a lost one. And nodes of dc743fb know of no last signature, so they take a draft that leaks.

## Offers

A file leaves a node that nobody draws only as an offer. Each prefix had one offer in 10 minutes, so a neighbour with 100 addresses held a file for good. Now each signer also signs the file's rank, and that signature rides in the Fetch's padding.

A wrong guess was that a proof is enough. Whoever has seen one can repeat it and withhold the file, and checking false ones costs work too. Any token bucket goes to whoever comes first. So the nth offer of a period is admitted with a chance of c in n: the work is logarithmic in the flood, and nobody is shut out. Addresses play no part.

In `TestANeighbourCannotHoldUpAFile` each address offers to every peer four times a second, always just ahead of the publisher. One seed; seconds until a peer has the file, among 9 and 100 peers:

| The neighbour sends | 4 addresses | 100 addresses |
|---|---|---|
| No proof, or a false one | 1.25; 1.25 | 1.25; 1.25 |
| The true proof. First try (02c636f9): each repeat is checked, and c is 1 | 1.75; 1.25 | over 115; 34 |
| The true proof. It is checked once, and c is 2 | 1.5; 1.25 | 8.5; 5.25 |
| No proof, and the file has none either | 7.25; 6.25 | not run |

The delay under repeats still grows with the flood, which must reach every node.

## What is left

A thief of most of a list [captures a node that missed the change](bugs/open/k29-late-node-captured.md). A network that never makes a numbered change can still take the old drafts that dc743fb took.

## A second reading

### Before the first rotation

dc743fb's package and this one were given the same 3,000 random histories of unnumbered files, with the same disks. That was a throwaway program, since it needs both releases' code.

| This release has in force what dc743fb refuses | As written | Now |
|---|---|---|
| Of 15,000 files from peers | 790 | 0 |
| After 3,000 new local files | 364 | 0 |

It refuses 186 of the 15,000 that dc743fb takes, since it has none of that release's exceptions. The first rotation settles those.

| Rule | Outcome |
|---|---|
| Follow unnumbered changes only on the way to a numbered one | Not built. A stolen key that was replaced by the old runbook would stay in force at upgraded nodes. |
| Demand `publishers-at` of every change | Not built. Newcomers to a network that b4fec10 signed would obey its first keys. |
| On the way to a numbered change, follow any unnumbered one | Not built. An old draft and a thief's rotation would capture a node that had seen the change. |
| **Refuse what undoes a change that the chain holds, and have `set` and `update` demand the first rotation** | Chosen. It is dc743fb's main rule. |

The lenient rule for the disk also kept an old draft, or a rival, when the right change was installed. And it believed any rotation that one stolen key had put on an old node's disk.

### The first rotation did not reach everyone

- **The advised upgrade could strand newcomers.** A first rotation with the same publishers is not kept by dc743fb. So only nodes that were upgraded in time could give it, and that may be one. A node now accepts a gap in the numbers, with the same signatures, and later settings of its own publishers stand in for the change. A thief of most keys can thus leap to 254, but could lock everyone out anyway. In the random histories 98 late nodes took a thief's change instead of 73, since the thief need no longer hand them the honest changes first.
- **The way past a refused change needed a second token** of the budget for transfers. A node that keeps refusing has none to spare, and the test had let it draw only once. Each transfer now picks its way at random.
- **A node whose old draft had a higher serial than an unnumbered change** was never given that change. It now goes back for it. This is the idea that [failed before](bugs/closed/unseen-change-old-draft.md#what-did-not-work), because an abandoned change could be replayed. Now the way must end at a rotation.

### Other trials

| Trial | Outcome |
|---|---|
| 100 rotations, with 10% loss each way | Nothing in 3 minutes, since one lost request wasted all. After the first good file requests now have four tries: 144 s. With skipping, which that test's one key allows, 30 s. |
| Signatures stripped, and passed through ten daemons of dc743fb, of which eight were then upgraded | They kept the change, and one was asked and refused the replaced key. A new node waited for a whole copy. All 12 took the next file. |
| `publish` of a draft, killed at its write, sync and unlink | The first left an empty file that blocked every change from that folder. Mended. |
| A key used through a link | Its record was missed. Mended. A copy without its record remains [a limit](../docs/threat-model.md#publishers). |
| Two publishers | They can't replace a lost key. `init` refuses them, and `rotate` doubts them. |
| A leap to the last serial, on 12 daemons | All take it, and one `rotate` brings all to serial 2. The rule against leaps stays deleted. |
| Byte order marks and CRLF in keys and drafts | They work. |

The census also called a change of keys older if its serial was lower, and the audit's trial of signed files still edited a list by hand.

### The changed tests

Four cases had been deleted though they still apply, and are back: a draft after a change without `publishers-at`, a draft on the disk, a change that ties with an everyday file, and the cure of any history by one file. The rest showed exceptions and shell functions that are gone, or need `--force` or a rotation to set up the same case. Old unnumbered rivals no longer settle by themselves, only by the first rotation.

## The audit's trial of cures

On quiet cores, `audit/trials cures` left 21 of 42 daemons without the file that both sides of a rivalry had signed. That file had no rotation, and only a higher rotation let a node skip the rival's change. dc743fb had cured this, and the test that showed so had been moved to a rotation. A node may now skip to the newest file among unnumbered lists too, and the test has both cures.

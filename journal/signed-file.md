# A network's file that reaches every node by itself

## The problem

A floor of four fifths must follow the network closely, and a new floor arrived only when each volunteer installed a file. After a loss, those who did not stayed halted,
and a halted chain can't call `SetMinPrefixes`. Nothing checked a signature, and a file that was cut from `8000` to `80` passed `check`.

## How a node hears of a newer file

A steady node moves about 20 kB a second, so 1% is 200 bytes, and about 45 for a quiet node behind a NAT. The first three options were judged by arithmetic, and not built.

| Option | Why not |
|---|---|
| Ask a peer for its serial every few seconds | Within the budget that is one question in 8 s. A node behind a NAT gets three tries in 30 s, each 10% hostile, and a census gets 37 readings in 5 minutes. |
| Name the serial in a Challenge's padding, and let the receiver act on it | The source may be forged, and attackers are loudest. Nodes that nobody challenges never hear. |
| The same, but the receiver replies with a second packet if it differs | An Answer and that packet are longer than the Challenge, which is amplification. Silence would mean both "the same" and "an old release". |
| **The same, and the receiver replies with two flags of its Answer** | Chosen. It adds no byte. The flags are signed, come from a peer that the node drew, and come once for each draw. |

Draws were chosen over slot holders and lists because a node that refuses has few holders and pulls few lists, but goes on drawing.

Pulling alone fails for the likeliest publisher, whose node is a seed that is not offered, or sits behind a NAT. So a Fetch from a caller that is ahead also counts as an offer.
That is the only path on which loudness could matter. Each prefix has one offer in 10 minutes, and spends it even when the budget refuses it.
What is left: an attacker in the publisher's own /16 can spend that offer at every node. An offer that proves itself would close this, but needs a second signature
format. Publishing at a second node is cheaper.

## One piece at a time, or all at once

The first version (`02eab57`) fetched piece after piece, so that a silent liar cost one request. That assumed a round trip of a step or two. But a node that serves now rests for 750 ms.
With 500 simulated nodes and a file of 8 KiB, for two files in a serving network and one in a halted one:

| | 99% of the nodes after | A node that returns has three files after |
|---|---|---|
| One piece at a time | 25.0, 25.6 and 13.0 s | 23.1 s |
| **All at once** (`ece4de4`) | 11.8, 11.4 and 6.8 s | 12.0 s |

The price is that a silent liar costs all eight requests, each sent twice.

## Whom a node trusts

The rule is: the file in force is the newest for which the local file's publishers vouch, directly or through their successors. It is applied anew at every start and reload,
to the files on the disk. Keeping only the newest file and comparing serials was rejected for two reasons. A thief who signs the highest serial could then not be undone by installing a file.
And a node that missed a change of keys would need every old key to sign for ever.

**Ties.** Two files with one serial must end the same way everywhere, so the higher digest wins. The first design stopped there, and it had a hole: the thief of a replaced key
can try comments until a rival of the replacing file has the higher digest, and so take the network back at any time. Both files have the same signers, so nothing in them tells an honest
tie from this. Only time does. A rival by replaced publishers is taken for two minutes after the node took the file, and not after a restart or a later serial. A thief who acts in
those minutes gains nothing that he did not have a moment earlier. The price is that rivals with different publishers do not merge after a long split, until a file is signed by both lists.

The digest leaves out the signatures. Otherwise anyone could make endless "newer" files by adding junk lines, and each would reset the usual size.

**Not solved.** A node that has not yet taken a change of keys believes whichever file comes first, the thief's included. Expiry would need a clock, and would halt a network whose publishers are away.

## Smaller choices

- **A fixed first line** marks a signed file. A note's signatures come last, so without it a file that is cut anywhere before them is a valid unsigned file.
- **The serial has 32 bits,** because protobuf's JSON writes 64 as a string. The limit is guarded by `publish`, which lets a serial use half of what is left. A bound in the nodes would depend on which files each had missed.
- **One signature is the default** even with several keys. A majority would be safer, but adding a second key would then silently make both necessary.
- **A signed floor beats a flag.** A volunteer with a stale flag would otherwise stay halted, which is the fault that this is meant to cure. `ignore-publishers` is the way to say no.

## Wrong guesses

- "The cap on an AS can simply follow the floor." It did, but regrouping makes a node refuse for seconds, and a signed file would have done that to all nodes at once. Each now picks a moment in 10 minutes.
- "A node's verified peers are a safe lower bound on the live prefixes." Just after a loss they are stale, and `publish` called the right floor too low. Real daemons showed it.

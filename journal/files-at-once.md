# Files that are published at once

Every writer signed all settings, and the highest rank won. So [the timer](bugs/closed/timer-overwrites-publication.md), [an edit in a cut](bugs/closed/stale-set-undoes-cure.md) and [a waiting change of keys](bugs/closed/rotation-undoes-later-file.md) each took back what they had never meant to touch.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A file names its parent | It tells that two files are rivals, but one still has to lose. |
| Serials in classes, with a person's floor above other edits, and those above the timer | Earlier releases would follow it too. But seeds that race a cure are lost, and a change of keys still outranks all. |
| `publish` succeeds only once most peers have the file | A rival that was made before it arrived can still come later. |
| The timer signs a document of its own | It mends one of the three, and earlier releases would get no confirmations. |
| **A signed comment gives the origin of each setting that is only repeated, and nodes merge** | Chosen. Each setting goes to the highest origin, so the order of arrival can't matter. |

The comment alone is not enough, since after a race no single file has both settings. Nodes must hold and pass on several. The three high bits of a Fetch's offset were free, which is room for seven where four are needed, and an earlier release answers such a Fetch with nothing.

## What had to be got right

- **An editor or an earlier release copies the comment along.** An old file with a raised serial would then set nothing, though that is how people undo a mistake. So the comment has a checksum of the text, and a file without a fitting one sets everything.
- **A replaced key must have no say.** A file counts beside the newest only while enough keys in force have signed it. One that needed the removed key can't be told from its thief's, and is lost, with a warning at its node.
- **A change can lower `min-signatures`.** A half signed draft would then count, so a file must also meet its own list's rule.
- **The timer's file can be the only one that repeats a publication,** and a change in a cut can replace the timer's key. So nodes also keep the file that is a setting's origin.
- **A floor [goes with its unit](bugs/closed/merged-map-undoes-cure.md).** At first each key of the unit was a topic.
- **`rotate` rewrites `shrunk-at`.** At first that counted as setting the floor.

## The model

`go test ./internal/node/policy/netfile -run TakenBack -v` has people, a timer, waiting drafts, changes of keys and restarts at three nodes that seldom meet, a late node, and two that exchange no merged files, as 0.7.1. After each step, no node where a value was published has gone back to an earlier one. At the end all agree. In 39 of 50 histories some node needed a file of a lower rank from a peer.

## What is left

- Nodes of 0.7.1 go by the newest file alone until the next, which the timer makes within a day. Meanwhile whichever kind is fewer warns that most peers have another file.
- A change that raises `min-signatures` drops a file with fewer that it had not seen, and a tester halted a cured network so. Counting that file would leave the old number of keys [in power until each setting is published anew](bugs/closed/stricter-keys-undo-cure.md), since they can always sign one of the old rotation. Its node warns.
- The commands of 0.7.1 set everything, and so does a file that was edited by hand.
- The loser of a true race is told in her node's log, since her command has ended by then. A restart of that node forgets whom to tell, but `publish` of her file still says so.

## Limits that were looked at again

- **A verdict can be lost.** If a sync does not return, nobody can know what a power cut will leave, whichever write is the deciding one. The error says so. A caller that gives up has no verdict, and the commands say that too.
- **A rename that hangs** holds up `Publish` in the library, since an error must mean that nothing has changed. The commands give up after a minute, and a reload after 4 s.
- **A downgrade loses the memory.** Only the key is promised. Keeping it would mean writing every earlier format beside the present one, for programs that are no longer in use.
- **A late node takes 1.5 s for each change of keys:** 63 s for 40, among real daemons. Each takes two round trips in turn, probably slowed by [nodes that rest](resting.md). No quota applies, and nothing is lost.

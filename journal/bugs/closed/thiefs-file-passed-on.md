# Nodes pass a thief's last file on after its key was replaced

Fixed by [numbered lists of keys](../../key-succession.md). Found by a tester of the fix of [upgrade-undoes-key-change](upgrade-undoes-key-change.md), which caused it. The sections before "The redesign" describe dc743fb.

## How it showed

Of 18 daemons, two were switched off. A thief of a key signed file 2, with `shrunk-at`. File 3 replaced the key and, by `--force`, dropped that word. The two came back with 12 of the 18 in reach. Honest peers gave them file 2, and 1.5 s later file 3. They had lost their usual size and served, in two runs of two. Among peers of bb82af6 they got only file 3, and refused.

Late nodes of b4fec10 did the same when file 2 only had another floor, and file 3 needed no `--force`.

## Cause

A node kept the file just before a change with `publishers-at`, as proof that no list is missing. After a theft that is likely to be the thief's. A late node puts each file in force on its way to the newest.

## Fix

That file is kept only if the change leaves all its other settings as they are. It then tells a late node nothing that the change would not, whichever release that runs. Neither case showed again on daemons.

## What is left

A second tester had the thief add a key, or take serial 4,278,190,079. Nodes must keep such a file, since the next one can't be checked without it. Late nodes lost their usual size, and one that had been cut off during the theft served for 40 of 50 s on a side of 11 in 16, under a stale floor, while all its peers warned.

A file that lowers `shrunk-at` now also ends the muting of warnings that the earlier word began, and that node refused. And after such a file from a peer, a higher `shrunk-at` waits 10 s for one that takes it back. The rest of the file is in force at once, so that no newcomer starts under an older floor. Three late daemons among 16 then kept their usual size of 15, which all three had lost before.

A node still loses it if it gets no further file in that time, restarts between the two, or runs the fifth release. It can't tell whether a further file exists. It also has the thief's floor and seeds until the next file comes.

A third tester found another way. A node whose first file is unsigned, and which gets the recovery as its local file, keeps the thief's as the first of its chain and passes it on, though it changes no keys. Its word does not wait, and 4 of 30 late daemons lost their usual size. With a signed first file, or with `publish`, none of 30 did. Such a node now drops its only earlier file if the local one takes back that file's word, unless it declares a change of publishers, or the recovery replaces keys without `publishers-at`, so that only the earlier list shows which were dropped. If the thief changed only the floor or the seeds, the node can't tell the file from an undeclared change of publishers that late nodes need, and passes it on.

## Cost

After a change that also moves the floor, `shrunk-at` or the seeds, a new or restarted node again [misses a later change that the fifth release signed](upgrade-undoes-key-change.md), and can't settle a rival change.

An honest cure takes 10 s longer at a node that gets it together with a change of keys.

## The redesign

A node takes all the files of one peer together, so only the last one's settings come into force. A thief's file that changes no keys is dropped at the next change, whatever its serial.

## Tests

`TestOnlyTheNewestSettingsComeIntoForce` and `TestAChangeOutranksEverySerial`.

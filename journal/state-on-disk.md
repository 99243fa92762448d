# What a node keeps on disk

## The problem

Other discovery systems have refused to start over a damaged peers file, or have quietly made a new identity. A node keeps
two things, and they need opposite handling. The key cannot be remade, so doubt about it must stop the node. The memory
only saves time, so doubt about it must not.

## The key

The options were judged by argument; only the last was built.

| Option | Why not |
|---|---|
| One file, replaced atomically | Survives power loss, but not one damaged file. |
| Key and memory in one file | The key would be rewritten every two minutes, and would share the memory's risks. |
| Two copies inside one file | One truncation or deletion takes both. |
| **Two checksummed files, each written once** | Chosen. |

A new key is made only if neither file exists. One bad or missing copy is repaired from the other, with a warning. Two bad
copies, two different keys, or a later format stop the start with a message that says what to do, and change no file, so
that a supervisor's restart fails in the same way. On a full disk a node runs on its one good copy, but never on a new key
that it could not save.

Each write goes to a temporary file, which is synced and renamed; then the directory is synced. `renameio` was not used:
it leaves the directory unsynced, is absent on Windows, and hides the steps that the test needs to interrupt.

`TestKeySurvivesACrashAtEveryStep` runs the real logic on a model disk that tears writes and keeps any subset of the
unsynced names. It kills a start at every step, with and without power loss, and does the same to the next two starts:
54,845 starts in all. It fails if the directory sync is removed, if files are written in place, or if a repair does not
first sync the copy that it relies on. That last case is a first start killed between its rename and its sync. The test
does not cover the system calls themselves, or a drive that lies about syncing.

## The memory

It holds a hash of the network's name, the wall-clock time, the usual reach and the hosts. It holds no secret and no
proof, so copies of one disk draw independently and every host is verified again. A damaged file is renamed to
`memory.damaged`; one from another network or a later format is ignored.

An IPv4 host takes 7 bytes. 48,000 of them make 336 kB, which took 1.5 ms to encode, write and sync on a virtual disk
(`go test -bench SaveMemory ./internal/store`). At that cost a log of changes would not repay its complexity.

The memory is saved when the node first serves, after 5, 30 and 60 s more, then every two minutes, when it stops serving, and on a clean stop.

- **A node that has neither served nor loaded a memory saves none.** Half a crawl may be all attackers.
- **The save after 5 s, and the one at a refusal, were missing.** The first save's usual reach is up to a quarter low, since open draws count as silent. The fault check killed a node 20 s after it
  first served, inside a split that it had rightly noticed; it restarted on that first save, and served 19% hostile.
- **A node that is cut off goes on saving.** Otherwise its time in the split would count as downtime, and a restart would
  age away the usual reach that makes it refuse.
- **The first choice of five minutes between saves was wrong.** After a crash the gap counts as downtime, at 3% a minute.
  Five minutes lower the threshold from 67% to 57% of the usual reach, and one side of an even split, with attackers,
  reaches 55%. Two minutes leave 63%. The price is up to 240 MB of writes a day at 48,000 hosts.

Downtime is the one thing read from the wall clock. A clock set back gives no downtime, which is cautious. A clock set far
forward across a restart makes the node forget its usual reach, and only `min-prefixes` then protects it in a split.

## Format

Every file is a magic string, a format byte, a body and a CRC-32C. Later formats must keep that frame, so that an older
program can tell a newer file from a damaged one. `internal/store/testdata/format1` must always open. `FuzzSavedState`
ran for 10 minutes (7.9 million inputs) and found nothing.

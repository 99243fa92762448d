# A node does not start on a file system that can't sync a directory

Fixed. The case is after issue 2257 of ethereum/go-ethereum, and 4432 of syncthing/syncthing.

Some shared folders answer `fsync` on a directory with EINVAL. A new node then did not start, and `reset-reach` failed. That error and "not supported" now count as done, since nothing more can be done there. Any other still fails.

## The rest of the kind

Ten system calls were made to fail in turn, with strace. The daemon runs without `madvise`, `prlimit64`, `sched_getaffinity`, `ioctl` and `prctl`. It stops at once, with the error, without these:

| Call | Why it is not optional |
|---|---|
| `flock` | Two nodes in one directory could lose a key. |
| `fchmod`, `fchmodat` | The API's socket could be open to every user. `--api` can put it elsewhere. |
| `timerfd_create`, `getsockopt` | They are part of any ordinary Linux. |

## Test

`TestADirectoryThatCannotBeSyncedIsNoFault`, which uses /proc.

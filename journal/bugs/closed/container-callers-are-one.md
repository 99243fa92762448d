# In a container the daemon takes two scripts that use curl for one

Fixed by [stated users](../../stated-users.md). The sections before "The fix" describe dc743fb. Found by a tester of the clients.

## How it showed

The daemon ran in a PID namespace of its own, and its clients outside. Two scripts that ran `peersample sample` each met 77 to 84% as many peers as independent draws. Beside a process with 64 streams, another's first was refused.

## Cause

The kernel gives the number 0 for a process that the daemon can't see, so all of a user's processes were one.

## What was mended

From Linux 6.9 the daemon tells such processes apart by `SO_PEERPIDFD`, so each has its own share of streams and connections. And the Go client, which the commands use, names its process and what started it in the header `Peersample-Lineage`. The daemon goes by that where it can't see for itself: in a container, over TCP and outside Linux.

## What was left

Two scripts that run `curl` for each round, without `Peersample-Client`, still share a history. The kernel gives no ancestors across namespaces, so they look like one script that calls twice as often. That is the case of [two unnamed pollers](k9-unnamed-pollers.md), with the same failed attempt. Before Linux 6.9 a user's processes still have one share.

A second reader tried the one other source of a parent or a control group, `PIDFD_GET_INFO` on the peer's pidfd. From inside a PID namespace, on Linux 7.3, it fails with `EREMOTE`.

## The fix

The daemon no longer asks what started a caller, and `Peersample-Lineage` is gone. Calls without a name [get unused seats](k9-unnamed-pollers.md#the-fix), wherever they come from. Processes are still told apart for their shares of streams and connections, and before Linux 6.9 a user's processes outside the namespace still have one share.

## On full cores

The tester's two scripts, which want 92%, still fail where the daemon and its 1,000 peers share full cores. They met 83 to 93% in four such runs, and 96 to 98% in two with more room. Their calls need 170 draws a second. With room the node gets there in about 8 s, and reports `tooSoon` until then. Without, its live count fell by a tenth, its view grew to only 450 prefixes in 30 s, and it reported `tooSoon` throughout. By reading, the late answers look like a full link, which leaves it 14 extra draws a second.

## Tests

`TestCallersThatShareAnAnonymousClientEachHaveIndependentRounds` and `TestProcessesOutsideTheDaemonsNamespaceHaveSharesOfTheirOwn`.

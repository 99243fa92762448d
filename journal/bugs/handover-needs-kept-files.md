# A damaged state stops a node whose local file is a handover

Open. Found by a tester of the operator's tools, in the fix of [edited-handover-starts](edited-handover-starts.md).

## How it showed

A daemon took a file that named a new key, and that only the old key had signed. It was given that as its local file, and restarted well. Its state file `network` was then emptied, and it did not start again. `check` exited 0 for the same settings, with a warning. That showed in two runs of two. If both keys had signed, it started.

## Cause

`CheckInstall` trusts such a file only by the keys of the kept files, and `check` does not call it. A copy that one of the file's own publishers has signed cures it.

## Test

`TestAHandoverStartsNoNodeWhoseKeptFilesAreDamaged` shows it.

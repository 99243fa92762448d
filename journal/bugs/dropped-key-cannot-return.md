# Mending a file that dropped a key leaves older nodes behind

Open. Found by a tester of the operator's tools. It came with 5fedefe.

## How it showed

Ten daemons took serial 2, which left out one of three publishers by mistake. Six more joined with that as their local file. Serial 3 named all three again, and all three signed it. One of the first ten refused it, even with `--force`. One of the six took it, and `publish` succeeded. The ten then refused serials 3 and 4, and were still at 2 after 70 s. That showed in two runs of two. If serial 2 kept the key, all sixteen reached 4.

The runbook says that the right file with the next serial mends a mistake.

## Cause

`checkRevival` judges a file by the chain's history, and nodes with the same file in force have different histories. So they disagree on whether the next file is valid.

## Test

`TestMendingADroppedKeyLeavesOlderNodesBehind` shows it.

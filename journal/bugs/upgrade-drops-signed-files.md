# An upgrade drops signed files, and trusts a replaced key again

Open. Found by a tester of the operator's tools. It came with 5fedefe.

## How it showed

Twelve daemons of b4fec10 took three files: serial 2 took a key out, serial 3 put it back, and serial 4 replaced another key, as if stolen. Six were then upgraded. All six went back to serial 2, with no line in the log and "Nothing to do" in `status`. They refused serial 5, and took a file that only the replaced key had signed, whose floor halted them. That showed in two runs of two. If serial 2 kept the key, all twelve stayed in step and refused the thief.

## Cause

`NewChain` gives each kept file to `Take`, and so to `checkRevival`, which the last release did not have. Serial 3 fails it, and so does each later file that names that key. The next save overwrites the kept files, and peers' copies fail the same check. See [dropped-key-cannot-return](dropped-key-cannot-return.md).

## Test

`TestAnUpgradeDropsKeptFilesAfterAKeyThatCameBack` shows it.

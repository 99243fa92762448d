# A key that comes through a pipe makes no draft

Fixed. Found by a tester of the operator's tools. It worked in 0.8.2.

## How it showed

`network set --key <(gpg -d alice.key.gpg)` said that the key was none. With a named pipe it hung.

## Cause

A draft is signed twice, and each signature read the file. `network init` and `rotate --remove` read a key more than once too, and `init` its map.

## Fix

A command keeps what it has read from a key's pipe. A map must be a plain file, since its name is published.

## Test

`TestEveryCommandTakesAKeyThroughAPipe`.

## Cost

None. A change of keys still needs its signers' keys in files, beside which it is recorded.

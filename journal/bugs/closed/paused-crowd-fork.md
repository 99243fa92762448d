# A replaced crowd that was paused forked the example chain

Fixed, as far as for [a crowd that was stopped](joiners-few-founders.md). Found by a tester of the chain.

## How it showed

On real processes, 24 validators were replaced four at a time by 24 in other prefixes, while blocks became final. The old ones were paused by SIGSTOP. When the new ones were killed and the old ones went on, these finalised other blocks.

## Cause

Two rules guard against that: a validator awaits its last voters, and becomes a stranger if the chain has left it behind. Only reading the saved roll at a start set them off.

## Fix

A validator that gets votes again after 20 s without any awaits those on its roll. After two minutes its roll is outdated too (`comeBack` in `snowman/await.go`). That covers a pause, a machine's sleep and a cut.

It awaits nobody if its sampler requires a quarter less than before. The operator has then accepted a loss, and running validators must go on.

In the same run nobody then finalised another block in 90 s, and all went on 50 s after the new ones' return. That is one run with the fix, and one without.

## Test

`TestAValidatorThatWasAwayWithoutARestartIsAsCarefulAsAfterOne` fails without the fix, with a pause and with refused polls.

## Cost

A validator that was paused or cut off now waits wherever one that restarts does. It needs `-launch` if those who replaced it are gone for good.

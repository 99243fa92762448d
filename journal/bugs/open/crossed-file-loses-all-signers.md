# A change of keys removes every signer of a publication that it has crossed

Open. It is what [a fix](../closed/crossed-rotation-strands-nodes.md) left.

## How it shows

A file is published, and the timer repeats it, while a node that has heard of neither removes all of that file's signers. Running nodes keep its settings. Nodes that missed it refuse the timer's files, and may stay halted. So they may if over four publications are crossed, or two changes of keys cross one.

## Why it stays

Only replaced keys and the timer's vouch for those settings, and a thief could have just those. Any `network set` by the publishers ends it.

## Test

`TestATimerPassesOnAFileThatAChangeOfKeysHasCrossedOnlyIfOneOfItsSignersStays`, whose last check is expected to fail.

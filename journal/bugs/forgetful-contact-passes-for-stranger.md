# A contact that does not say so passes for a stranger after a restart

Open. It is what remains of [restart-opens-closed-nat](restart-opens-closed-nat.md), and was shown only in a model.

## Cause

A peer does not say that it has met the node if it runs an earlier release, has just restarted too, or has not noted the call since it gets over 20 new callers a second. From 1,024 prefixes on, a closed home then announces itself for some minutes.

From 4,096 on it was called reachable too, for 235 s. A second reader mended that: `status` there says unknown for the first five minutes after a restart, at an open port as well (`TestAForgetfulContactMakesNoClosedPortReachable`). A node whose disk was emptied does not know that it has restarted.

## Why it stays

A busy peer could say "met" to everybody, but a flood could then keep every new home unannounced for five minutes. So could a restart of the whole network, if young peers said it.

## Test

`TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself`.

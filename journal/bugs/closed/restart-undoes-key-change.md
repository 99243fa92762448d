# A restart undoes a change of keys that lacks `publishers-at`

Fixed. Found by a tester of the operator's tools, in the fix of [old-draft-revives-key](old-draft-revives-key.md). No release has it.

## How it showed

Four of twelve daemons had serial 2, with `publishers-at = 2`, as their local file. A publisher with b4fec10, whose `sign` refuses that key, published serial 3 without it, and then serial 4, which replaced a key. Nothing was forced, and all twelve took both.

The four were restarted. All went back to serial 2, were still there 40 s later, and `status` said "Nothing to do". They then took a file that only the replaced key had signed. That showed in two runs of two. If serial 2 had no `publishers-at`, all kept serial 4 and refused that file.

## Cause

`Chain.push` drops serial 3, since it kept the publishers. But only that file let serial 4 pass `checkMeant`, so the chain holds a step that no node takes, from its disk or from a peer.

## Fix

A file is dropped only if a node that lacks it would take the next. That was asked of the serial, and is asked of the publishers too, by the same function that judges a peer's file.

## Test

`TestWhatANodeHasTakenOutlastsARestartAndReachesALatePeer` tries all 256 runs of four files, each with or without a change and `publishers-at`.

## Cost

Such a file takes one of the chain's places.

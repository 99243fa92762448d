# A false claim to vote raises attackers from 10% to 12.5%

Fixed in 930ef3f2. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

Of 100 daemons 35 answered polls. Attackers in 11 more prefixes only said that they vote. Then 34 to 41 of the 65 idle daemons went on standby, and the attackers had 12.2 to 12.5% of the samples. No daemon passed 15%.

## Cause

An idle node went on standby once most of about 64 draws said that they vote, and stayed there down to a third. With 42% saying so, chance soon gave it such a run.

## First attempt

Under two thirds, most of about 512 draws must say so too.

That left a band in which the attackers' tenth decided, where 40 to 50% of the honest nodes voted. Attackers can really vote, so any threshold has one.

## Fix

The node's [local file says whether the network votes](../../declared-voting.md), and no claim is read.

## Test

`TestNoClaimOfItsPeersMovesANodeOnOrOffStandby`.

## Cost

A voting network has to add `votes = true` to its file.

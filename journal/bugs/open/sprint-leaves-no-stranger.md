# Among peers that can't knock, a forwarded newcomer may never be sampled

Open. Found when [young networks began to sprint](../../young-networks.md), and a test met a sprint for the first time. It is older than that.

## How it shows

A node behind a forwarded port joins 45 peers that neither knock nor say so, as those of 0.8. Its seed has just used up its introductions. It serves, but in the core's model it was not sampled in 400 s. Among peers that say that they can't knock, it was within 20 s on 4 seeds of 4. It has not been tried on real daemons.

## Cause

We take it that a sprint calls every peer before any can come as a stranger, and only a stranger's ping shows that the port is open. That is not confirmed.

## What to try

Have a node whose port is unproven spare some peers until it has heard that they knock. Nothing has been built.

## Test

`TestAForwardedNodeThatSprintsAmongPeersOfRelease8IsNotSampled`, which is expected to fail.

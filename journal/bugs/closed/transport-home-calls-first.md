# Among nodes on a custom Transport, a home that joins is often never sampled

Fixed. Found while tracing [a test that failed by chance](quiet-node-test-by-chance.md), on embedded nodes in a simulated network. The fifth release has it too.

## How it showed

A home with a forwarded port joined twelve nodes. In 12 of 45 runs nobody had sampled it after two minutes, and it called itself unreachable.

## Cause

A home announces itself once a stranger has got in. Nodes on a `Transport` can't knock, so the seed sends two of its peers. But the home calls those peers itself as soon as it has the seed's list, or reads its disk, and then none is a stranger.

## Fix

A node that can't knock, and requires under 1,024 prefixes, pulls no list and leaves its disk unread until a peer sees it at its own address or a stranger has come. It waits at most 1.5 s for a seed's reply, and 1.5 s after it.

## Test

`TestAHomeThatJoinsNodesWhichCannotKnockIsSampled`: among 9 and 14 peers, with an empty disk and twice with a full one. Without the fix it failed 10 times of 10.

## Cost

Such a home starts 1 to 3 s later. Daemons, and nodes with a socket of their own, do not wait.

A home that misses this one chance is announced all the same: see [transport-late-forward](transport-late-forward.md).

# A very far peer that returns no token is seldom sampled in a large network

Fixed between nodes with [brief answers](../../shared-signatures.md), which always have the token. The marks that this page describes went with that, and [came back](k71-old-far-peers.md) for peers of earlier releases. Found by a tester of the core. It is a price of the fix of [nonce-leak](nonce-leak.md).

## How it showed

Among 560 prefixes, a peer with a round trip of 2.4 s and a service key of 64 bytes got 39% of its share. With no service key it got 108%, and among 100 prefixes 100%.

## Cause

A peer returns no token if it runs an earlier release, or if its service key has over 48 bytes and leaves no room. Its Answer then counts only after a Ping, and two round trips of over 1.75 s outlast a challenge. After such an Answer a node sent the Ping along for 20 s. In a large network it had stopped by the time that it drew this peer again.

## Fix

A node also marks the address of a late Answer without the token, for up to a day, and sends the Ping along to marked addresses. The marks are bits in 8 kB, made at the first such Answer. A mark decides only when the Ping leaves, and proves nothing. A false one costs two packets of 51 bytes, which one late Answer in 20 s could already cause for all challenges.

In a model of 2,000 prefixes, three peers at 2.25 s got 38% of their share before, and 109% after. The case was not rerun on daemons.

## What is left

Each node still misses the peer at its first draw after a start, and about once a day after that. Among 18,000 prefixes a node draws a prefix once in 15 minutes, so the peer is seldom sampled in its first quarter of an hour.

## What was considered

None of these was built.

- A Ping with every challenge doubles every node's packets, for a few peers that are too far to vote in time.
- A Ping with the first repeat leaves after 1 s, so it helps only up to a round trip of 2.5 s. Every dead address would get it too.
- Waiting longer for this one peer would let a peer's timing decide when it is dealt, which is [timed-answers-bias](timed-answers-bias.md).

An upgrade, with a service key of at most 48 bytes, avoids it.

## Tests

`TestVeryFarPeersWithLongServiceKeysGetTheirShareOfALargeNetwork` and `TestNodeOnASlowLinkServesAmongPeersWithAnyServiceKey`.

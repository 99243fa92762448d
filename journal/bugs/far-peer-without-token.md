# A very far peer that returns no token is seldom sampled in a large network

Open. Found by a tester of the core. It is a price of the fix of [nonce-leak](nonce-leak.md).

## How it showed

Among 560 prefixes, a peer with a round trip of 2.4 s and a service key of 64 bytes got 39% of its share. With no service key it got 108%, and among 100 prefixes 100%.

## Cause

A peer returns no token if it runs an earlier release, or if its service key has over 48 bytes and leaves no room. Its Answer then counts only after a Ping, and two round trips of over 1.75 s outlast a challenge. After such an Answer a node sends the Ping along for 20 s. In a large network it has stopped by the time that it draws this peer again.

## What was considered

None of these was built.

- A Ping with every challenge doubles every node's packets, for a few peers that are too far to vote in time.
- A Ping with the first repeat leaves after 1 s, so it helps only up to a round trip of 2.5 s. Every dead address would get it too.
- Waiting longer for this one peer would let a peer's timing decide when it is dealt, which is [timed-answers-bias](timed-answers-bias.md).

A second reader, who ran nothing, finds that this does not rule out a fix. A node could keep a mark with each remembered address whose Answer came late and without a token, and send the Ping along only to those. That would not help at an address's first draw.

An upgrade, with a service key of at most 48 bytes, avoids it.

## Test

`TestAVeryFarPeerWithoutTokensFailsIfItIsSeldomDrawn`.

# A patient liar passes for a stranger at a closed home

Open. Found by a tester of the proofs of an address.

## How it shows

A peer that a closed home has called keeps its hole open with packets that get no reply. Ten minutes later it pings. The home announces itself, and `status` says reachable.

## Cause

The node has forgotten the contact, and its router has not. Noting every packet that arrives would not help, since a liar can send packets that expire in the router.

## What is left to try

Nothing was built. Peers could knock in a network of any size, and a node could count which of its drawn peers' knocks get in, as it counts [visits](liar-confirms-advertised-port.md).

## Test

`TestAContactThatHoldsItsHoleOpenUnseenStaysAContact`, which is expected to fail.

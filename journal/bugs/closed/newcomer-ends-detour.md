# One newcomer keeps a moved home from being sampled

Fixed. Found by a tester of the fix for [moves within a home](moved-in-the-home.md).

## How it showed

A home with `advertise` moved to another machine, and one daemon joined the network. The 14 older peers did not return the home once in 180 s. With a mapped port, a detour ended 60 s after the newcomer came.

## Cause

The router has no old flow for a newcomer, whose challenges therefore get in at the forwarded port. For an advertised or mapped port, any one challenge ruled a detour out.

## Fix

A guessed port was already judged by how many peers of the node's own choice come to it. In a small network that one test now decides on the detour for advertised and mapped ports too. With daemons, both cases were then sampled within 50 s, and stayed so. Many newcomers can still outweigh the older peers.

## Cost

Such a node asks for one more ping in 5 s while its packets leave by another port.

## Test

`TestANodeThatMovesWithinItsHomeIsSampledAgain`, with newcomers from one to a fifth of the network.

# A home with two outside ports loses votes when its router forgets its flows

Fixed. Found by a tester who checked a record against the promises.

## How it showed

Five homes had Linux routers that forward port 7946, and give their own packets the port 41000. Twenty public daemons polled them. They were sampled at both ports. After the routers had forgotten their flows, votes were lost at both in spells, for over two minutes. Routers that keep the port lost none.

## Cause

There were two.

- A node that had moved to its forwarded port went on signing for the other, which only peers with an open flow can reach.
- A peer that came by the forwarded port sees the node there. When such peers won the vote, the node had no guess, and forgot its test of it. At the next swing it stood for the closed port again.

## Fix

Once it has moved, it answers challenges only for the forwarded port, and the test's lead outlasts the vote. In the tester's script no vote is lost now, of about 11,000.

## Test

`TestAHomeKeepsItsForwardedPortAloneWhileTheVoteSwings`.

## Cost

None was seen.

## What did not work

Dropping queries for the old port too lost 93 votes in the seconds after the move, from seats that were still held. So `VotesAt` takes them.

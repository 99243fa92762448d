# Gossip delivers a block twice if its ID is its hash

Fixed. Found by a tester of the connectors.

## How it showed

190 s after five blocks, another host published the same five. All ten other hosts delivered them again, under the same IDs.

## Cause

The table of delivered messages knew a copy by its bytes, which include the author and a number.

## Fix

A default validator looks up `Message.ID`, which is the application's, also where a topic has a function of its own. It ignores a copy, so nobody's score suffers. The host's own messages are noted by ID too, once they are sent: one that a validator has refused may yet come from others.

A field of `Options` for the ID's function would have left the default wrong, and missed those of topics.

## Test

`TestABlockIsKnownByTheApplicationsIDWhateverElseACopyHas`.

## Cost

Unsigned messages of an application with no validator now pass through gossipsub's 32 places for validation, as all others do. That [lost blocks](gossip-fetched-burst-dropped.md), until the overflow was kept. A late copy that differs in its bytes reaches the application's validators, as with plain gossipsub. A host that itself publishes an ID again after two minutes still gets it from itself, since the only way to stop that is to fail `Publish`.

By reading, an own block that was sent to no peer is not noted, and could come once more from others.

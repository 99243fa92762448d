# One liar can have a closed advertised port called reachable

Open. Found by a second reader of [the knocks](../knocks.md), in a model.

## How it showed

A home advertises a closed port, and its router changes its source port. One contact that named the advertised port every 30 s had `status` say reachable for 571 s of 600.

## Cause

A packet does not show by which port it came, and `NoteChallenge` believes any caller.

## Fix

Not built. A guessed port is tested by drawn peers, and an advertised one could be.

## Test

`TestALiarMakesNoClosedAdvertisedPortReachable`, expected to fail.

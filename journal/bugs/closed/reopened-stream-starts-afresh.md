# A caller's new stream of rounds does not carry on from its last

Fixed. Found by a tester of the clients.

## How it showed

A caller that reopened its stream after every four rounds met 74% as many peers as independent draws.

## Cause

Each stream began a new dealing history.

## Fix

Streams take theirs as schedules of polls do ([poll-independence](poll-independence.md)), from the node or from the caller's `Client`, which gained `StreamInto` for that.

## Test

`TestAReopenedStreamCarriesOnFromTheLast`: 330 to 331 peers in 20 rounds, of 332.4.

## Cost

Two streams of one user that run side by side meet much the same peers in their first seconds.

# A validator of the example chain 300 ms away fell behind for ever

Fixed in 8c6c1d0. Found by a tester of the chain and the adapter.

## How it showed

At a block a second it was 45 and 48 blocks behind after 3 minutes.

## Cause

Each block came alone, over a new TCP and TLS connection. With slow start that is about six round trips.

## Fix

A poll asks for a whole stretch: the first missing block, and those that most of its holders name next. They come over one connection, in about a round trip each. In the tester's case the validator was at most 3 behind.

## Test

`TestOnePollBringsAllItsBlocksOverOneConnection` and `TestAWantHasTheBlocksThatMostHoldersNameNext`.

## Cost

The block port keeps a connection open between requests. The requests are the same, so an earlier release can ask and answer, with a connection for each block. At a block a second, a round trip of near a second is still too long.

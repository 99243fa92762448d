# Hasty clients of one process use up each other's places

Open. It came when 0.9.1 [deleted the node's shares](../../changed-tests/turns-and-hasty-polls.md).

## How it shows

A query that is given up keeps its place for a round trip. A client that gives up some 25,000 a second holds all 8,192, and the other clients of its library or its process get `ErrTooManyPolls`. They get no wrong vote, and a daemon's other processes keep their share.

## What is left

No fix was tried, since [the last four](../../even-shares.md) each bred a bug. One that may be small enough: refuse a client whose own given-up places are over seven times the free ones.

`TestAHastyClientLeavesAPatientOneItsPlaces` is expected to fail.

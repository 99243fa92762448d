# One of a client's schedules took its polls

Fixed. Found by a tester of the clients.

## How it showed

Among peers that were short of CPU, two default schedules of one client got 155 and 28 polls in 40 s.

## Cause

The ration was shared among clients. Inside one, the schedule whose tick came first after a refill took it each time.

## Fix

The ration is shared among users, as the draws are. A user's first poll counts for its client, or a new schedule for each poll would never be refused.

## Tests

`TestAClientsSchedulesShareItsPollsEvenly`. One older test [relied on the bug](../../changed-tests.md#shares-of-a-ration).

## Cost

A client with two schedules has two shares.

## What failed

At first (537e8901) each nameless schedule had a share too. A tester opened one for every three polls, and got 760 polls to a steady voter's 110 to 190. Nameless schedules again have one share together (`TestEverNewNamelessSchedulesHaveOneShare`), so one of them can still take it from another.

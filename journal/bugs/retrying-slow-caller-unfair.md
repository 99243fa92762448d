# Under the floor, a slow caller that retries fast gets short spells

Open. A tester of [the new gate](../gate-by-draws.md) wrote the case. It is what is left of [an older bug](slow-client-unfair.md).

## How it shows

A caller takes one round a second, but retries a refusal after 250 ms. So it passes each trial, gets a few rounds, and falls behind. It has about a thousand samples in 5 minutes, with a mean of up to 13.5%, and those can pass 15% by chance.

## Why we have no fix

Until its first round, it sends the very calls of a usual caller, which must be served. One round of 20 passes 15% about one time in four.

Each short stay doubles its next trial, up to 50 s. A longer wait would leave it fewer samples, which are no likelier to be fair, and would keep out a usual caller that had stumbled for over a minute. Only a request that states its pace could tell the two apart.

## Test

`TestSlowCallerThatRetriesFastCanBeServedUnderTheFloor` is expected to fail.

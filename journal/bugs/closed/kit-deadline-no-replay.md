# With a deadline on a stream, one seed of the test kit gives many histories

Fixed. Found by a tester of the connectors.

## How it showed

A rule read `Stream` under a timeout of 2 s, again and again. Six runs of one seed gave six histories.

## Cause

The sleeper looked at its context as it woke, and only then awaited its turn. Its timer and the context's were due at one instant, and virtual time fires those in a random order.

## Fix

It awaits its turn first. `Leave` also looks at its context after its turn, and `Await` and `Signal.Wait` no longer choose at random between an event and a context that has already ended.

## Test

`TestDeadlinesLeaveOneHistory`.

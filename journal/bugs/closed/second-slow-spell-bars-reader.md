# In a loss, two slow spells in a row bar a usual reader

Ended in 0.9.0, in which [a request states its pace](../../stated-pace.md) and nothing is remembered of a caller. `TestOnlyThePaceThatARequestStatesDecidesWhetherItIsServed` replaces the test below. Found by a tester of the core.

## How it showed

With 23% of the prefixes lost, a usual caller was slow for 100 to 180 s, prompt for about a minute, and slow for 135 to 200 s more. It was still refused two minutes after it had recovered, at 5 of 12 daemons.

## Cause

A reader is [trusted for 5 minutes](retrying-slow-caller-unfair.md) after a minute in which it was served at the usual pace. After a spell, up to 45 s go to its trial. So a gap of under 105 s may renew nothing.

## What was tried

f7233963 let 4 s at the usual pace renew a trust that still ran. In a model 1 of 6 readers was then barred, for 6 of 6. But a stream that runs 3 s or more ahead takes that pace for its slow reader, whose misses are told later. It renewed its trust without end, and got short spells with a margin of 4.2 standard errors where it now gets none. Refusing is the safer fault, so that was reverted.

## Tests

`TestReaderWithLittleTimeBetweenTwoSlowSpellsStaysRefused` is expected to fail.

## Cost

None, since the attempt was reverted. Such a caller is served again once it pauses, or after an hour.

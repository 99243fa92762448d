# Kept turns added up

Fixed. Found by a tester of the clients. [A fix](k40-far-caller-overtaken.md) of 0.8.0 caused it.

## How it showed

24 scripts each retried a change once, at the same time, and hung up. A voter's next `SetReply` took 39.6 s, so its reply lapsed.

## Cause

Each loser kept the turn for two of its round trips. That time included its own wait for the turn, so each kept it three times as long as the one before. And the bound of 2 s was for one caller, with none on their sum.

## Fix

A round trip ends when the call arrives. A call that has waited behind a turn that was kept in vain keeps none. Calls take the turn in order, so none waits behind two such.

## Tests

`TestNoCallWaitsBehindTwoWastedTurns` draws 20 crowds of up to 61 callers, which give up after two tries. `TestEachOfManyFarCallersGetsItsChangeInAtTheThirdTry`.

## Cost

Beside callers that keep giving up, a far one can need more than three tries. A near one still waits for a round trip of each far one that makes its change.

## What failed

At 220666c8 nobody kept a turn who had waited behind any kept one. That made it a lottery, which the quickest won: a second tester's caller at 300 ms needed up to 46 tries beside a dozen at 60 ms.

A third tester broke the next version with a script that retries every 2.1 s. It wasted one turn after another, so a far voter never kept one. A caller that is too slow to use a turn now keeps none.

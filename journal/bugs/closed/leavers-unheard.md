# Validators that leave are not heard to, and halt the example chain

Fixed by [finality with certificates](../../finality.md). Found by a tester of the clients, in the fix of [leavers-halt](leavers-halt.md).

`TestTwoLyingSignersNeitherForkNorHaltTheChain/leavers-unheard` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

On real processes, 132 of 154 validators in 22 prefixes left by Ctrl-C. The 22 that stayed finalised nothing more, in two runs of two.

## Cause

A farewell was a mark on a vote. A leaver is out of the samples, so only those who had just drawn it asked for one. The others missed it as if it had crashed.

## What did not work

In c09845a a leaver also said farewell to each peer that it drew, by a query. The same run then went on within 20 s of the leave's end.

But a tester of that fix forked the chain with no fault, in two runs of two. Each prefix had two validators. The first ones left, and the second ones went on. Then those got Ctrl-C, and the first were started 3 s later. They heard the farewells, missed nobody, and finalised another block at a height that was final.

A farewell on a vote comes with the leaver's chain. One in a query does not, and the leaver is out of the samples, so nobody asks for it. Taking it only from hosts that have voted in this run would still fork after a cut that hid their last blocks.

Without the query that run does not fork. So the halt stays. The log names `-forget`.

## Test

`TestALeaverThatNobodyPollsIsMissed`.

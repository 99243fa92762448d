# Replacing a quarter of the validators at once halts the example chain

Fixed by [finality with certificates](../../finality.md). Found by a tester of the chain, in the fix of [restart-in-split](restart-in-split.md), before which the chain went on.

`TestTwoLyingSignersNeitherForkNorHaltTheChain/replaced-halt` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

On real processes, 24 validators had a prefix each. Six were stopped, and a new validator started at another address in each of their prefixes. No block became final any more, and after two minutes the log named `-forget`, with which the chain went on. With four or five it went on by itself.

## Cause

A newcomer makes up for nobody until the hosts before it have been enough without it. A validator needs 18 prefixes here, and does not count itself, so it has 17. No trial ends, and so no call does, and no heir takes a place.

## What was tried

Ending a trial at the lower bar of `Count.Near`, which both sides of one split don't reach. In the model that ends the halt, and opens a fork. A half first loses 5 to 7 of the other half, then the remainder, and newcomers fill their prefixes each time. It then has enough, and so has the other half. With the present rule neither has. The change was not kept.

Any rule that goes on here has that fork. In each of two steps of six, a half hears just what it does in this replacement. The present rule only needs [more steps](split-in-stages.md), but safety comes first. To refute this, name something that a validator hears when a host is gone for good, and not when it is cut off. A farewell [is no such thing](restart-in-split.md).

Replace at most a fifth in 8 minutes. A validator that keeps its address, or its node's state, is no newcomer.

## Test

`TestAQuarterThatIsReplacedAtOnceHaltsAChoice` shows the halt. `TestAHalfThatReplacesTheOtherInTwoStepsHasTooLittle` fails with the change that was tried.

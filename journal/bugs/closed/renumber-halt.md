# Validators that move to each other's prefixes halt the example chain

Fixed by [finality with certificates](../../finality.md). Found by a tester of the chain, in the fix of [moved-halt](moved-halt.md).

`TestTwoLyingSignersNeitherForkNorHaltTheChain/renumber-halt` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

On real processes, 24 validators, one in each /16, were stopped by Ctrl-C. All but the three seeds started again with their disks, each in another of the same /16s, as addresses from a cloud's pool may be. No block became final in two runs of two, of 160 s and 60 s, nor after one more restart. After two minutes the log named `-forget`, with which the chain went on in 28 s. At new addresses in their own /16s it went on in 20 s.

## Cause

The roll follows a node's ID only within its prefix. So each prefix seems to have two hosts, of which one is silent. The farewells do not help, and no heir takes a place, since no call ends while the voters are too few.

## Test

`TestNodesThatMoveToEachOthersPrefixesHaveTooLittle`.

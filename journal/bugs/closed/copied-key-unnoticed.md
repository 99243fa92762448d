# A copied key could go unnoticed for two minutes

Fixed. Found by repeating the tests that draw from the system's random numbers. It came with [an unreleased fix](restart-costs-votes.md).

## How it showed

`TestCopiedKeyIsWarnedOfOnce` failed in 2 of 121 runs, and in about one of 300 later. It then passed 1,800.

## Cause

Copies of a key make the same cookies but for eight bits. When those agreed, a node took its twin's replies for echoes of its own until the period ended.

## Fix

Sixteen bits mark the run. So it still happens in one period of 65,536.

## Tests

That test.

## Cost

A cookie has 47 secret bits, for 55. Each guess takes a packet.

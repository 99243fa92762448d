# Two sound nodes behind one router are told that a proxy hides their callers

Fixed. Found by a tester of hosts and routers. The rule below has since given way to that of [proxy-not-named](proxy-not-named.md).

## How it showed

In 39 of 40 readings, though others returned the two over 2,000 times.

## Cause

NAT loopback gives a neighbour's packets the router's private address, and three such packets were enough for the advice.

## Fix

A proxy is blamed only if private callers are at least as many as the challenges that the node has answered. None of 40 readings does so now.

## Test

`TestAProxyIsBlamedUnlessAStrangerGetsThrough`.

## Cost

None.

## What did not work

Blaming it only while nobody has seated the node. One seating then hides a real proxy for two minutes, and an older test of the advice failed.

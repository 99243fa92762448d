# `status` calls a firewalled node reachable

Fixed. It was a caveat in the manual, and a tester of limits showed it.

## How it showed

A public host whose firewall let in only replies said "others can reach it", while a stranger's five pings went unanswered.

## Cause

Under 4,096 prefixes a public address is announced without proof, and the verdict followed that.

## Fix

It is still announced, since its contacts do get through. But the verdict is `unknown` until a stranger or a knock has come in, and the node asks for one until then.

A hostile peer can still play the stranger, from an address of its own. That shows truly that a stranger got through.

## Test

`TestAFirewalledHostIsNotCalledReachable`, with and without `advertise`.

## Cost

Such a host sends one small request for a knock every 5 s.

# Advertising an IPv6 address ends a home's IPv4 share

Fixed. Found by a tester of homes.

## How it showed

A home followed the manual for temporary IPv6 addresses. Nodes with only IPv4 returned it 0 times in 135 s. Now they do 1,884 times, and a public node 2,140.

## Cause

An address of either family stopped the learning of the IPv4 one.

## Fix

`advertise` ends the guessing in its own family.

## Tests

`TestAnAdvertisedIPv6AddressLeavesAHomeItsIPv4Share`.

## Cost

A home that advertises only IPv6, and forwards its IPv4 port, is now sampled there too.

## What failed

At first a working IPv4 address hid a wrong advertised one from `status`, as a tester found. The advertised one is judged again.

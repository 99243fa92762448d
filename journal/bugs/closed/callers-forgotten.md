# Another client's names make the daemon forget a steady caller

Fixed. Found by a tester of the clients.

## How it showed

Beside 4,500 new names a second, a named caller on one connection met 72% as many peers as independent draws.

## Cause

All names shared two tables, of which the older was dropped whole.

## Fix

When 1,024 names are known, 512 are kept: first those of open connections, then each process's latest 32, and only then the rest.

## Test

`TestNoCrowdOfNamesMakesASteadyCallerForgotten`, for three kinds of crowd and of caller.

## Cost

A sort of 1,024 names for each 512 new ones. A script that keeps no connection is still forgotten if hundreds of other *processes* call between two of its calls.

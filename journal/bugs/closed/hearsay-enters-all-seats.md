# A third party that liars named was challenged at every seat of its prefix

Fixed; no release had it. Found by a tester of the core, in the fix of [small-network-starves-crowd](small-network-starves-crowd.md).

## How it showed

One liar named a silent address in a crowded prefix. Each daemon sent it 11.5 packets a minute among 11 prefixes, and 5.3 among 22. Before that fix it was 0.8 and 1.2.

## Cause

A host that a list names was entered in contests just like a caller, who has proved its address. That had become every seat of its prefix.

## Fix

A list enters a host at one seat, as it did. The tester proposed that.

## Test

`TestAListEntersAHostAtOneSeatAndACallAtAll`.

## Cost

None was measured. The hosts of a crowd call for themselves.

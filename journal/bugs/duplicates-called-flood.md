# A link that doubles packets is called a flood

Open. Found by a tester who tried other projects' bugs.

## How it showed

With each packet delivered twice, a quiet node warned of a flood after 119 s, at 63 unasked packets a second.

## Cause

Each request then gets four replies, and three count as unasked.

## Fix

None was tried.

## Tests

`TestALinkThatDoublesPacketsIsNoFlood`.

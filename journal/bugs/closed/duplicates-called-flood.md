# A link that doubles packets is called a flood

Fixed. Found by a tester who tried other projects' bugs.

## How it showed

With each packet delivered twice, a quiet node warned of a flood after 119 s, at 63 unasked packets a second.

## Cause

Each request then gets four replies, and three count as unasked.

## Fix

Up to three spare replies for each request are not counted toward a flood. Nor are challenges for an address that the node has left, which honest peers send. Both still show as dropped packets.

## Cost

A flood of forged replies is named from about 90 a second on, and not from 25.

## Tests

`TestALinkThatDoublesPacketsIsNoFlood`.

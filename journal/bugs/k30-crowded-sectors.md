# Attackers who crowd a sector hide it from a newcomer

Open. It was reasoned about when sectors were built, and had never been run.

## How it shows

Attackers hold 300 prefixes in one of 20 sectors, are the newcomer's seed, and name only their own. When it knows nine tenths of the 6,000 honest prefixes, it knows 44 of that sector's 300.

## Cause

Sectors are public, and a sector counts as read once a list that is as long as the others has passed its audit. The floor still bounds the attackers' share, and gossip brings the rest later. No fix was tried: asking a second keeper doubles the pulls of every join, and the keepers that the newcomer knows in that sector are mostly the attackers.

The other attacks that the journal only reasons about were not run.

## Test

`TestAttackersWhoCrowdASectorHideItFromANewcomer`.

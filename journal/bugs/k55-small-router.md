# Behind a small router a voter halts

Open. A tester of homes showed it again.

## How it showed

Behind 4,096 entries a voter served 68% of its rounds, and one that was alone in its prefix none.

## Cause

[Each seat takes an entry](../router-tables.md) for over two minutes.

## Fix

Only a rule in the router cures it. Going on standby while the table is full was not built. By arithmetic it would leave a usual voter 3,400 entries, and a lone one 5,300, since peers still challenge it.

## Tests

`TestAFullRouterTableIsNamedAndTheManualsRuleCuresIt`.

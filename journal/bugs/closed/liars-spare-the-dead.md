# With a map, liars keep a crowd that has left in the memory

Merged into [a crowd that has left keeps its providers' caps](../open/left-crowd-keeps-the-caps.md), since the mechanism that this was a flaw of [is gone](../../crowds-that-leave.md). What follows describes 0.9.0.

## How it showed

500 prefixes left ten capped providers among 1,000, and a hostile tenth went on naming them. After 3 minutes, firm censuses counted 939 to 958. Where nobody named them, they counted 973 to 993.

## Cause

[A renewal](../open/left-crowd-keeps-the-caps.md) spared every prefix that a list named. Hosts that are already known pass no audit, so two or three hostile lists covered much of a crowd.

## What was tried

66c4129d pinged three of the hosts by which a list would spare prefixes of a deserted provider, and spared none unless all answered. In a model the living then counted for 988 after 2 minutes, for 932, and the tester's daemons for 966 to 994. It had two flaws.

- A crowd that answered all nodes but one made honest lists fail there, while liars' passed. That node forgot up to 125 of 176 live tenants. faf1c91d mended that, by sparing every named prefix if over a third of the lists fail.
- A tester of both had liars name one silent address in a cloud that they kept deserted. Each serving node sent it 25 to 29 packets a minute, for 1.8, since those pings went past [the table of silent hosts](../open/k25-third-party.md).

A flood at a third party is worse than a count that is 6% low, so both were reverted. Asking that table, and taking each prefix once, is untried.

## Cost

None, since the attempt was reverted.

## Tests

`TestLiarsWhoGoOnNamingACrowdThatHasLeftKeepMuchOfItsWeight` is expected to fail. `TestACrowdThatIsSilentOnlyToOneNodeMakesItForgetNoTenants` guards any next attempt.

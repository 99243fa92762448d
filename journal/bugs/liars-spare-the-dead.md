# With a map, liars keep a crowd that has left in the memory

Open for a few percent of the count. Found by a tester of the core.

## How it showed

500 prefixes left ten capped providers among 1,000, and a hostile tenth went on naming them. After 3 minutes, firm censuses counted 939 to 958. Where nobody named them, they counted 973 to 993.

## Cause

[A renewal](left-crowd-keeps-the-caps.md) spared every prefix that a list named. Hosts that are already known pass no audit, so two or three hostile lists covered much of a crowd.

## Fix

Of the hosts by which a list would spare prefixes of a deserted provider, three random ones must answer a ping. Otherwise the list spares none there. But if over a third of a reading's lists fail, they are not all liars', and every named prefix is spared.

The tester's six daemons now count 966 to 994. Its script still calls the lowest too low. In a model the living count for 988 after 2 minutes, where they did for 932.

## Cost

Up to three pings for each list of a reading, while a provider is deserted. Liars can aim those at others in that provider. In a model, a loss of 30% gives the same count as before, to within 0.1%.

## What is left

Liars who hide the dead among live hosts get a few through: the model then counts 978. Where many honest lists fail too, as over a poor link, liars spare as many as before. And what remains of a crowd is [too small to be noticed](left-crowd-keeps-the-caps.md#what-is-left).

## What failed

At first (66c4129d) a list that failed never spared a prefix. A crowd that answered all nodes but one then made honest lists fail there, while liars' passed. That node forgot up to 125 of 176 live tenants (`TestACrowdThatIsSilentOnlyToOneNodeMakesItForgetNoTenants`).

## Tests

`TestLiarsWhoGoOnNamingACrowdThatHasLeftKeepLittleOfItsWeight` demands 97%, and is expected to fail at 99% behind baits.

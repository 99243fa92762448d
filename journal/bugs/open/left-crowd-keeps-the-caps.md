# With a map, a crowd that has left keeps its providers' caps

Open, and minor. The wrong advice and the wrong interval are fixed: [the census says what it may not see](../../hidden-prefixes.md). What is left is that tenants are sampled less, until draws have forgotten the crowd. The fix below, of 0.8.2, [was taken out](../../crowds-that-leave.md). Found by a tester who kept a record of faults.

## How it showed

4,000 prefixes visited eleven capped providers for a minute. For many minutes afterwards, censuses counted about 820 ± 17 of 1,000, and the tenants got 3 to 10% of the samples, where 22% is due.

## Cause

A cap is spread over a provider's dead prefixes too, and draws forgot four a second. [Only a halt](../closed/map-crowd-halts.md) shed them sooner.

## Fix

If over a quarter of a capped provider's draws keep being silent, a serving node begins [a renewal](../closed/crowd-loss-called-split.md). At its end it drops those of the provider's prefixes that have neither answered nor been listed, but only down to the cap (`learn/deserted.go`). A provider with no sign of life may be cut off, so it stays whole. The census is unsure during the first such renewal, and counts from its end. The tester's four daemons counted 1,000 ± 10 after a minute, and in the next their tenants had 20 to 22%.

## Tests

`TestACrowdThatLeavesCappedProvidersKeepsSomeOfTheirWeight` shows it, and that it ends.

## Cost

While a provider stays silent, a list for each 64 remembered prefixes every 2 minutes. A renewal also drops live prefixes of a large provider, which gossip must bring back. Attackers who hold over a quarter of its prefixes can cause that, but no provider gets over its cap.

## What is left

A smaller crowd's silence looks like that of churn or a lossy link, so draws alone forget it, and meanwhile its provider counts for up to a quarter too little. Any crowd takes 20 s or more to notice.

## What failed

A tester of the fix found two regressions, and both scripts now pass.

At first it dropped every unlisted prefix, so after a minute's outage nodes had forgotten up to 3,200 live ones of 40,000. Under the cap the dead take no weight from the living, so it now stops there (`TestProvidersThatWereMostlyOutOfReachHaveTheirWeightAtTheHeal`). Those over the cap are still dropped, and gossip takes minutes to bring them back.

A silent provider's renewals also held up those for a crowd. Only another crowd's does now (`TestASilentProviderDelaysNoRenewalForACrowd`), so attackers who feign both signs get up to two in 2 minutes.

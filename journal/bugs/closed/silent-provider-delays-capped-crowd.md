# A silent provider delays the shedding of a crowd at other providers

Merged into [a crowd that has left keeps its providers' caps](../open/left-crowd-keeps-the-caps.md), since the mechanism that this was a flaw of [is gone](../../crowds-that-leave.md). What follows describes 0.9.0.

## How it showed

Among 1,000 counted prefixes one capped provider went silent, and 45 or 90 s later 2,000 prefixes left ten others. From 60 to 120 s after that, firm censuses said about 810 ± 16 of 980, and advised floors of 632 to 660 for 784. By 180 s they were right. All nodes served.

## Cause

A newly deserted provider begins a renewal only 2 minutes after the last, since attackers can feign that sign. The silent provider had just had one.

## What was tried

c6ed994c began one at once for each newly deserted provider, unless one was under way. In a model the living then counted for 983 after a minute, for 910. But five hostile providers that fell silent in turn kept the node uncovering for 70% of the time, for 11 to 19%, and a census is not firm meanwhile. That would let a tenth of the network hinder the timer for as long as it likes, so it was reverted.

## Tests

`TestASilentProviderDelaysTheSheddingOfACrowdAtOthers` is expected to fail.

## Cost

None, since the attempt was reverted.

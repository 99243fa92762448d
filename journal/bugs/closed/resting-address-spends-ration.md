# An advertised address that comes to life is sampled late

Fixed. Found by timing the cases of `TestRouters`.

## How it showed

The address was dead for a minute. Once it worked, the last of 14 daemons took up to 105 s to sample it, of the 120 that are promised. In 28 runs it now takes at most 70.

## Cause

A peer grants a visit to another IP address once in 50 s, and [lets a silent one rest](../open/k25-third-party.md) for 60. It spent the grant before it looked whether the address rests, so every other grant was lost.

## Fix

It looks first.

## Cost

A dead address that one caller keeps introducing is pinged once a minute, as documented, where it was once in 100 s.

## Test

`TestADeadAddressThatIsIntroducedIsTriedAgainEachMinute`, which fails without the fix and passes on 30 other seeds.

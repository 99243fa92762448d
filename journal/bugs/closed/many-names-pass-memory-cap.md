# Named callers take a daemon past its memory cap, and keep that memory

Fixed. Found by a tester of the limits.

## How it showed

Within every documented limit, 2,500 names with rounds of 1,000 took a daemon to 399 MiB. Its package has it killed at 256. Names that each took one such round left it at 151 MiB and 3% of a core for good.

## Cause

The view bounded the number of callers' records, and not their size. A name's first round was kept until its second, which may never come.

## Fix

[One budget in bytes](../../budgets.md) for all that the view keeps for callers. The two cases now give 59 MiB, and 30 MiB with 0.3%.

## Tests

internal/node/protocol/view/budget_test.go.

## Cost

Beyond about sixty callers of the largest rounds, or 830 usual ones beside a hungry one, some count as unnamed for 26.5 s at a time. Their rounds are as fair, and more of them say `tooSoon`. So do those of callers without a name.

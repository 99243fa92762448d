# A memory that was set aside comes back by luck

Fixed. A test of the core showed it, when an unrelated change moved its random numbers.

## How it showed

Half of a mapped network was replaced. The node set its memory aside after 27 s, and still refused until 72 s.

## Cause

Such a memory is audited as a disk is, and taken back if three quarters of 64 hosts answer. One with a third dead passes that now and then.

## Fix

Seven eighths must answer, as they do when a cut has healed.

## Test

`TestTheDeadHideTheLivingForUnderAMinute`.

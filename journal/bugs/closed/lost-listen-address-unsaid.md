# A node whose host has lost its `listen` address blames a split

Fixed. A tester of homes saw it by reading.

## Cause

Every send then fails. That was counted, but no advice read the count.

## Fix

A node that reaches nobody, and has had most of its latest packets refused, says so and names the setting.

## Test

`TestAHostThatSendsNothingIsNamed`.

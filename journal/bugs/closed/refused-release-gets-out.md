# A release that `publish` refused gets out at the next restart

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

`publish` refused a mistyped floor. The operator's node ran from the file that the runbook had just written, and published it at its next start. All 20 nodes halted.

## Cause

The runbook's `release` and its timer wrote `tessellate.signed` before `publish` had judged it.

## Fix

Both sign to `next.signed`, and move that into place after `publish` has succeeded.

## Test

`TestTheRunbookInstallsNoReleaseThatWasRefused` runs the commands as the page prints them.

## Cost

Operators must copy the functions again.

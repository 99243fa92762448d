# `status` blamed a NAT for a wrong `advertise`, and gave its verdict too soon

Fixed. A tester of the operator's tools noted the first, and the second showed when it was mended.

## How it showed

With a wrong `advertise` on a host that has no NAT, the `Address` line said "others cannot reach it: a NAT rewrites its port". It said the same in the first minute of a node whose `advertise` was right, or whose port was forwarded. In that minute `Next` too said that others cannot reach a node behind such a NAT.

## Cause

The line went by `PortRewritten`, which only says that packets leave by another address than the node's own, and not by the trial.

## Fix

The line gives only the trial's verdict. `Next` names the cause, and until the trial has failed it says that no caller has confirmed the address yet.

## Tests

`TestTheAddressLineSaysOnlyWhatTheTrialHasShown` and `TestANodeBehindARewritingNATIsCalledUnreachableOnlyAfterItsTrial`.

## Cost

None.

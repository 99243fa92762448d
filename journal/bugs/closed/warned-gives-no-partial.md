# `allowPartial` did not lift the refusal of a node that was warned of a cut

Fixed. Found by the audit's check `allowPartial`, in three trials. The fix of [k5-stale-floor](../open/k5-stale-floor.md) caused it.

## How it showed

In a halt, daemons that were new or had restarted refused with `cut_off` even when asked with `allowPartial`: 24 of them in the trial `cures`. The runbook tells applications to gossip by such rounds in a halt, and b4fec10 gave them.

For some seconds after a lower floor, other daemons refused plain calls with `catching_up`, and still gave rounds that were marked partial.

## Cause

The refusal and `Sample` each had a rule of their own for being cut off.

The first case was meant: a warned node does not know the network's size, so its `reach` may be far too high. But `reach` is defined by the usual size and the floor, a partial round has no bound anyway, and b4fec10 gave the same peers with the same `reach` and no mark.

## Fix

Both ask `Core.cutOff`.

## Test

`TestAllowPartialLiftsEveryRefusalForACutAndNoOther` takes four kinds of node through a cut and its cure. `TestPeersThatAreCutOffWarnANewcomerWithAStaleFloor` demanded that a partial round be refused. It now demands that a plain one is, and that any other is marked.

## Cost

Under a stale floor a partial round could state a `reach` of up to 1. A warned node now states at most four fifths, since its peers lack more than a fifth. It can't know how much more. After a cure, a client with `allowPartial` gets no rounds while its node catches up.

# The black-box check failed by its own errors, and was loosened

Fixed. Runs of the check and its readers found these.

## `/healthz`

The check excused a 503 only after a freeze of 10 s, and failed after one of 9.9994 s. But the hang begins at the loop's last step, which is up to 0.75 s before the freeze, so the daemon was right. The check counts that rest. It still excuses only a 503, and only for 250 ms. `TestOnlyAFreezeThatCompletesAHangExcusesHealthz` has both edges.

## A result that was read 12.5 s after it had expired

The check's reader used to wait for `SetQuery`, also through a freeze. `TestResultsAreReadWhileSetQueryWaits` has a daemon write a result and then freeze: the old reader leaves it unread until the thaw, and the present one does not. So that reader could cause the failure by itself, though the one trace can't prove that it did. `no stale vote` has the same limit, and excuses no freeze.

## `independent polls`

It came to allow 4% over chance, because of [k9-small-network](k9-small-network.md). That is fixed, so every way of polling has its first limit again: 10 shared pairs over chance, which is 0.8%.

## First views

`no departed peer`, `ages and expiry`, `a poll is a round`, `allowPartial` and the lease's check had come to let a first view return a running peer that is on standby. The bug behind that, [k13-first-view-standby](k13-first-view-standby.md), is fixed, so the excuse is gone. `TestAFirstViewMayNotReturnPeersOnStandby` holds two of the five to that.

Only the trials `polls` and `rolling` have replies that can lapse. Each held every check without the excuse, in one run. Where nearly a fifth of the network is on standby, a proof with bad luck can still seat a few, but in those trials far fewer are.

[The latest whole run](../../../audit/README.md) did not hold every check.

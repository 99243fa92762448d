# The black-box check failed by its own errors, and was loosened

Fixed, except that two checks stay looser while the bugs behind them are open. Runs of the check and its readers found these.

## `/healthz`

The check excused a 503 only after a freeze of 10 s, and failed after one of 9.9994 s. But the hang begins at the loop's last step, which is up to 0.75 s before the freeze, so the daemon was right. The check counts that rest. It still excuses only a 503, and only for 250 ms. `TestOnlyAFreezeThatCompletesAHangExcusesHealthz` has both edges.

## A result that was read 12.5 s after it had expired

The check's reader used to wait for `SetQuery`, also through a freeze. `TestResultsAreReadWhileSetQueryWaits` has a daemon write a result and then freeze: the old reader leaves it unread until the thaw, and the present one does not. So that reader could cause the failure by itself, though the one trace can't prove that it did. `no stale vote` has the same limit, and excuses no freeze.

## Checks that an open bug keeps looser

| Check | Allows | The strict form is the test of |
|---|---|---|
| `independent polls` | A stream of rounds may share 4% more peers than chance | [k9-small-network](k9-small-network.md) |
| `no departed peer`, `ages and expiry`, `a poll is a round`, `allowPartial`, and the lease | A first view may return a running peer that is on standby | [k13-first-view-standby](k13-first-view-standby.md) |

A second reader checked the five. They excuse no peer that is dead, frozen or not serving, and nothing from 30 s after a node's first round.

[The latest whole run](../../audit/README.md) did not hold every check.

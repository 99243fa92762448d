# The black-box check failed by its own errors, and was loosened

Not mended, but for `/healthz`, and no test shows the rest. Runs of the check and its readers found these.

## `/healthz`

The check excused a 503 only after a freeze of 10 s, and failed after one of 9.9994 s. But the hang begins at the loop's last step, which is up to 0.75 s before the freeze, so the daemon was right. The check counts that rest. It still excuses only a 503, and only for 250 ms. `TestOnlyAFreezeThatCompletesAHangExcusesHealthz` has both edges.

## What is left

- One result was once read 12.5 s after it had expired. The check's reader was changed, and it is not proved that it was at fault.
- `independent polls` allows 4% over chance, because of [k9-small-network](k9-small-network.md), which has a test.
- No whole run has been seen to hold every check.

The first and the last have no test that shows them: one was seen once, and the other takes a whole run.

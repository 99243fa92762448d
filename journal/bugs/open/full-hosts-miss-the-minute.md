# With 100 daemons to a core, the slower hosts miss their minute and their rate

Open. [The second run of 50,000 daemons](../../launch-at-full-size.md#the-second-run-093) showed it. Fair and Verified held, and no node served late into the split.

## How it shows

Of a launch's starts, 7% took over 60 s, nearly all on the third of the hosts that are over 65% busy when steady. On 21 hosts, 362 nodes refused outside any fault. Two nodes on poor links, on the fullest host, never served.

## Cause

Mostly the work, which [does not fit](../../launch-at-full-size.md#what-stands-in-the-way). These leads have not been traced:

- **A full host may keep itself full.** One had been 58% busy, was well for 40 s after the heal, and was then full to the end, with 83 nodes refusing. Its theft rose from none to 11% at the same time, but every full host showed that much. So either its processor became slower, or its load fed on itself.
- **A starved node takes its own lateness for a loss.** The two that refused most said `cut_off`, with no fault. We suspected that such nodes are also pressed, and so draw four times as much. But that was logged about five times on nearly every host, full or not.

## Test

`TestANodeWhoseStepsTakeFiveSecondsMissesItsMinute`, which is expected to fail.

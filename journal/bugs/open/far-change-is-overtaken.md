# A far caller's change is never made beside a busy near one

Open. It came when 0.9.1 [deleted the kept turn](../../changed-tests/turns-and-hasty-polls.md).

## How it shows

Two programs change the same thing at one daemon, such as its reply, and the nearer does so within each round trip of the other. The far one's revision is then always stale.

## What was done

Both clients used to try for good. They now fail with `aborted` after 10 s and eight tries, and nothing has changed.

## What is left

The daemon can't tell a far change from one that was given up and has come late, so it must refuse both. Only keeping a turn for the far caller would let it in, at the near one's cost. That was not tried again.

`TestAFarChangeEndsBesideANearCallerThatNeverPauses` asserts the end, and is expected to show the failure.

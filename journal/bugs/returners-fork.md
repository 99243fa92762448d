# Validators that came back after a loss forked the example chain

Open. Found by a tester of the connectors.

## How it showed

On real processes, with default settings and no liar:

1. Run 104 validators. Cut 82 of them off, and kill those 4 s later.
2. Lower the floor of the other 22, as after any loss, and let them finalise new blocks.
3. Start the 82 with their old disks.

In two runs of two, six of them finalised other blocks at heights that were final at all 22. With a cut of 2 s, one run of two forked, and with no cut one run did not. If the 82 make no blocks, they take the chain of the 22.

## Cause

A joiner heeds only those final blocks that lie on top of its preferred tip. These had a pending block that the 22 never saw, so they ignored every vote of the 22. They had the votes and the backing to finalise that block themselves.

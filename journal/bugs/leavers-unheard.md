# Validators that left were not heard to, and halted the example chain

Fixed for networks of a few hundred hosts. The rest is part of [split-in-stages](split-in-stages.md). Found by a tester of the clients, in the fix of [leavers-halt](leavers-halt.md).

## How it showed

On real processes, 132 of 154 validators in 22 prefixes left by Ctrl-C. The 22 that stayed finalised nothing more, in two runs of two.

## Cause

A farewell was a mark on a vote. A leaver is out of the samples, so only those who had just drawn it asked for one. The others missed it as if it had crashed.

## Fix

For the 30 s of its leave a validator also says farewell to each peer that it draws, by a query. The sampler has proved the query's address, which is what the roll knows a host by. The same run now goes on within 20 s of the leave's end.

## Test

`TestALeaverThatNobodyPollsIsNotMissed`.

## Cost

A leaver makes twice the polls. It draws 600 peers, so by calculation nine tenths of 250 hosts hear of it, and under half of 1,000. Those who don't, or are down meanwhile, miss it as if it had crashed. So do all if it runs b4fec10, and over the address family that its query did not use. A longer leave would reach more, and would break the 30 s that Ctrl-C promises.

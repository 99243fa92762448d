# In FIPS-only mode a packet crashed a node

Fixed in 598f9d52. A tester started a daemon with `GODEBUG=fips140=only`, and it panicked within 2 s.

The cipher's constructor was thought to fail only on a wrong length, but fails in that mode too. `Start` now returns an error that says to use `fips140=on`. If a program lifts the mode for the start alone, a box that can't be sealed or opened is dropped. The cost is that no node runs in that mode.

`TestInFIPSOnlyModeANodeDoesNotStartAndNoPacketCrashesOne` tests both.

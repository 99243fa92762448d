# The race detector crashed in a bubble

Fixed for our tests; the fault is Go's. Found by a run of the gossip tests on 26 cores (K101).

## Cause

In Go 1.26 all of a `synctest` bubble's timers share one context in the race detector. The bubble's own loop runs them one at a time. But a timer that is already due when it is set or read is run by whoever does that, so two processors can use the context at once.

Eight goroutines of one bubble that each read `time.After(0)` 20,000 times reproduce it. On two processors 5 of 5 runs crashed, one with the same `tsan_rtl.cpp:346`. On one processor none of 5 did.

## Which tests are exposed

A copy of the runtime printed a line whenever a bubble's timer ran outside its loop. One test of gossip printed 12, all from libp2p's own goroutines. The bubbles that CI runs under the detector in the main module and the example chain printed none, in one run each.

## Fix

Gossip's bubbles already run on one processor (`inBubble`), and no others need to. A new test whose timers can be due at once must do the same.

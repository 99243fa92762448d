# A pause of 5 to 8 s is taken for a cut

Fixed; no release had it. Found by a tester of clients' records.

## How it showed

Among 60 daemons with a floor of 48, on links without loss:

1. Nine daemons streamed four rounds a second for 40 s.
2. Each got SIGSTOP, and SIGCONT 5.5 s later. For three of them that recurred every 13 s.

After the single pause all six refused for 10 s, with "cut_off: about 9 live prefixes in reach, need 48" or the like, though all 59 peers answered. The other three refused 74 to 99% of their rounds.

Pauses of 3 s cost no round, and at b4fec10 nor did those of 5.5 s. In another run, pauses of up to 4.5 s cost none, nine of ten from 5 to 7.2 s cost about 10 s, and one of 9 s cost only 7 s.

It breaks the promise of 80 samples a second, and the refusal quotes a count that was never true. The manual says that only a pause of over 8 s makes a node start again. No sample is wrong.

## Cause

Since [timed-answers-bias](timed-answers-bias.md) an answer that is read after its seat's start is silence, for the gate too (`tryHost` in `view/draw.go`). The answers to the last step's 15 or so challenges wait in the paused node's own socket, and are read too late. So many tries without an answer disprove the floor. The spell of serving ends, and a new proof begins at the slow pace of a node that is cut off.

## Fix

If the node itself has stood still through a seat's start, an answer that it reads on waking fills the seat. Nothing was dealt meanwhile, so the peer has gained nothing by its timing.

## Test

`TestAShortPauseIsNotTakenForACut`, for pauses of 4.5 to 7.25 s.

## Cost

None. The fix does not help if the pause falls before the step's challenges have left, nor with peers of earlier releases, whose Answers need a second round trip. The node then refuses for about 10 s.

## Not chosen

Counting such an answer for the gate, and not seating it. A node that is paused again and again would then serve from its quickest peers alone.

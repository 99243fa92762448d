# What is left of a call's cost

After [large-rounds.md](../large-rounds.md), a call for 1,000 peers still took twice as long as at a150881, and a small one three times. The question was whether
anything short of the deleted shortcut ([plain-api.md](../plain-api.md)) closes that gap. Nothing that was tried does.

## Causes

- **The benchmark is not the same work.** Its largest round had 101 to 120 distinct peers at a150881, and has 170 to 177 now, because the view grew. It now prints that number.
- **A fixed 250 to 500 µs a call** goes to net/http and Connect with cold caches. `perf` shows no function of theirs that stands out. What 1,000 peers add to a call for 20 is now about
  what it was: 500 µs against 420 through the Go client.
- In a large call, protobuf's reflection was a third of the calling goroutine's time, and `View.Deal` a fifth of the daemon's. `Deal` was left alone.

## Options

Six builds ran side by side on a quiet 32-core AMD EPYC, five cores each, changing places between six runs of `BenchmarkDaemon` with 100 rounds.
A cell is the median of the runs' median waits, in µs. Each trial includes those above it.

| | Go client, 20 | Go client, 1,000 | Stream, 1,000 | JSON, 1,000 |
|---|---|---|---|---|
| a150881 | 224 | 644 | 727 | 777 |
| db8106c | 751 | 2,709 | 2,583 | 5,181 |
| Before these trials | 734 | 1,318 | 975 | 1,144 |
| Fewer writes (fadb66c, removed) | 752 | 1,317 | 961 | 1,138 |
| **Generated code reads rounds** (767d588) | 709 | 1,206 | 829 | 1,121 |
| Calls on the caller's goroutine (99b5ef2, removed) | 642 | 1,111 | 831 | 1,063 |

The wrong guess was the writes. `strace` showed the request leaving in two and a large reply in three. Making that one and two saved no time.
The generated reader adds 6,600 generated lines and 40 KB of program. The last trial saves 8 to 9% for 100 lines that repeat `http.Transport`, so it went; JSON does not use it, and that column shows the noise.
The shortcut was not brought back: it answers before the ledger that bounds clients sees a call, and would save about 0.1% of a core at four calls a second.

`peersample sample -n 1000` formatted every repeat anew, which took 2.5 of its 16 ms. Nearly half of a short command's CPU is its libraries' `init`.

## A stream without look-ahead

Its wait is as at db8106c, but the daemon's whole CPU for a round every 25 ms is about a tenth higher: 209, 219 and 208 µs against 190, 198 and 218 with 600 rounds of 20,
and 237 to 255 against 217 to 222 with 120. The six runs above showed no difference. The cause was not found; the stream's own code has hardly changed.

## A refused comparison

`versus` once refused a run because discv5 served 72 samples a second, not 80. Its clients need 9.3 to 10.5 cores, and that machine was full.
With 16 cores of its own, discv5 served 79.9 or 80.0 in six runs of six. The refusal was right.

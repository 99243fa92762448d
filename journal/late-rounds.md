# Stale and unverified samples on a collapsed host

## Problem

In five runs with [thousands of samplers](capacity.md#samplers) on a host that stole 13 to 40% of the time, the judge said that Verified broke. Samples were up to 34.9 s old, and in one run 121 were "unverified". Two runs were of 0.6.0. A fault may cost time, but never such a sample, so either the product or the lab was wrong.

## What the code says

- The core dates a challenge before the driver sends it, and keeps that date through repeats. A delay in sending only makes a peer seem older.
- A deal reads the clock under the driver's lock, and gives no peer over 26.5 s old. The wall clock is read first, so a pause only shortens the stated expiry.
- The Go client checks each round again, counting from before it asked, and `WhenDue` once more. So a late round may be 29.99 s old and right. On a starved host the lab thus has no time to spare in dating it.
- A full tap drops the answer itself, so the node never uses a handshake that the judge lacks.
- **The lab's calling client first stopped its stopwatch,** which takes a lock and may read `/proc`. Only then was the round dated. A goroutine that waits for either goes to the back of the run queue.
- **The judge forgot handshakes that were over 32 s old at that date,** just before it looked the round up. So the oldest stale samples were called unverified.

## Reproduction

Real daemons ran for 130 s on two cores, and half of the clients called for each round. In place of thousands of clients, some hundred goroutines spun in the lab's process, three times for 25 s. A temporary probe kept every handshake of the taps. It read the clock at the client library's last check and straight after the return, and counted only handshakes from before that check.

| Lab | Nodes; attackers' prefixes | Starved by | Samples | Oldest at return, s | Oldest at the lab's date, s | Rounds dated over 1 s late; the latest | The judge |
|---|---|---|---|---|---|---|---|
| Before | 80; 10% | 1,000 spinners | 165,640 | 29.90 | 29.90 | 11; 7.7 s | Held |
| | 70; 10% | 350 spinners | 152,900 | 28.13 | 28.38 | 7; 6.8 s | Held |
| | 70; 10% | The lab and half of the nodes stopped for up to 14 s | 31,780 | 26.71 | 26.71 | 1; 10.9 s | Held |
| | 70; 80% | 700 spinners | 183,700 | 29.94 | **35.15** | 21; 7.6 s | **6 stale, 1 unverified** |
| After | 70; 80% | The same, with the same seed | 160,100 | 29.92 | 29.92 | 0; 0.16 ms | Held |
| | 70; 80% | Those, and half of the nodes stopped for up to 14 s | 144,940 | 29.99 | 29.99 | 0; 0.05 ms | Held |

All 839,060 samples had a handshake, and none was 30 s old when it was returned. No stated expiry was later than the tap's by as much as the millisecond to which that rounds down. The client refused 565 calls as expired. The probe counted 7 samples over 30 s at the lab's date, as many as the judge blamed. Only calls were dated late, and no round of a stream.

## The change

A client now dates a round as its first step, and a voter notes skipped polls only afterwards. The judge forgets by when a round was asked for or due, so a late sample is called stale, with its age. The limit is as it was, and there is no allowance: `TestALateRoundIsStaleAndNotUnverified` and `TestLaterHandshakesChangeNoRoundsAge` have samples of 34 and 31 s caught. The product is unchanged.

We did not let the lab's client drop a round that has expired by its own reading, as an application should. That would also hide a library that returns such rounds.

## Wrong guesses

- That overflowed taps lost the evidence. They dropped 109,036 answers in the third run, and no sample lacked a handshake.
- That starving any small network would show it. Among 70 nodes every peer is challenged again within seconds, and the judge goes by the latest handshake. Hence the attackers in 80% of the prefixes, who took new keys every 2 s. This may be why [an earlier attempt](real-hosts.md#the-judges-two-false-alarms) failed too.

## What is left

- **The five runs were not judged again.** They kept no trace, and were [repeated](judged-again.md) only with up to 630 daemons. Their figures fit this cause: a tenth of the clients call, and at most 171 of 3,900 nodes were blamed, in a run with 1,963 expired calls.
- A goroutine can stand still between the library's last reading of the clock and its caller's first. In a stream or `WhenDue` that includes taking a lock, which no holder keeps for long unless it is stopped too. The longest such gap above was 4.8 ms. No library can close it, so an application checks `ExpiresAt` when it uses a peer. The lab can't tell that gap from a stale return, and blames the node.

# Resting, and streams in bunches

## The problem

The flooded daemon took 52 µs a sample, and no line of its profile was over a sixth: receiving 16%, the stream 16%, handling packets 18%, sending 12%, verifying 11%, the scheduler 6%.
Nearly all of it is cold caches, paid anew at each of four wake-ups a second. So the work to avoid is the waking.

## Options

`fullsize -daemons 8` for each row, all side by side on four cores of a busy machine, once. Differences under 4% are noise. The variants were switches in one throwaway build.

| Step while serving | µs a sample | With the stream's rounds in bunches |
|---|---|---|
| 250 ms (db8106c) | 62.1 | |
| 500 ms | 55.9 | 50.3 |
| **750 ms** (4fe65f2) | 52.6 | **47.5** (1fc3503) |
| 1 s | 56.0, and one request went unanswered | 51.8, under a seventh more flood |
| 250 ms, without the pacer | 66.5 | |
| 500 ms, without the pacer | 58.4 | |
| 250 ms, without the nonce tree | 63.4 | |

750 ms is also the longest hold that, with a round trip, fits in the second after which any release repeats a request.

The pacer buys 4 to 7%, and stays. The nonce tree showed only 2%, which is within the noise, and was not measured again at 750 ms. It stays on arithmetic: a resting node signs for 15 challenges at once, and one alone in its prefix for 60.

On a quiet machine, alternating, with the thinner crawl too: 52.1, 52.2, 54.8 µs at db8106c, and 40.5, 37.5, 37.6 after. That is 0.72, and part of it is a fifth less flood, which follows the honest gossip.
The library went from 23.5, 24.0, 25.4 to 19.9, 19.3, 19.5. **The goals of a half, and of 40 times under discv5, were missed.**

## Why a client must ask for bunches

The client of db8106c takes any round to be due at most `ahead` after it arrives. Bunches sent unasked would make it drop two rounds in three. So they are a field of the request. The Go client sets it, and holds the early rounds.

## What went wrong

- **Resting at once.** A new view is seated barely faster than a client takes it, and the first 20 rounds held 95.5% of the prefixes that independent draws would. A node now rests only after 8 s.
- **A tenure of 8 s** became 8.25, and cost 3.5% of the draws. It is now 9 s.
- **Holding rounds by the wall clock.** After a step forward a held round looked expired, and that refusal withdrew the whole look-ahead. They are held by the boot clock (36257e6).

## Not built: a socket filter

The kernel could drop lists that nobody asked for, and pushes. But a node must take pings, challenges and pulls from strangers, and each costs more than what the filter would drop. An attacker who knows of it sends those.

# The flooded sampler beside its floor

## Problem

The flooded daemon was to take at most 0.85 of b3da1c1's CPU under each of three floods, and the library a fortieth of discv5's. **Both were missed.**
This replaces the limit in [roofline.md](roofline.md), which used a hot loop's prices.

## Method

`bench/cmd/steady` runs builds side by side on one core, ten daemons each, among 12,000 real /16s in a network namespace. `bench/cmd/floor` is the least Go program with the same packets,
signatures and wake-ups. The machine was busy, so trust the ratios. Two copies of one build differ by up to 3%.

Two things blurred the first comparisons by more than the changes to be measured. Each honest pull buys hundreds of hostile packets, so pulls now come on a schedule. And a build that started first
was older and had only its own kind for neighbours, so the builds now take turns.

## Result

As shares of b3da1c1, after [the second pass](#a-second-pass). The mix is now at the limit, and the two dearer floods are over it.

| Flood | Usual window | Earlier, on a busier machine | Long window | Floor |
|---|---|---|---|---|
| The lab's mix | 0.840, 0.818, 0.852 | 0.86, 0.91, 0.84, 0.85 | 0.90 | 0.59 to 0.60 |
| Pings | 0.868, 0.886, 0.882 | 0.90, 0.89, 0.92 | | 0.72 |
| Challenges | 0.889, 0.893, 0.889 | 0.87, 0.88, 0.88, 0.89 | | 0.69 to 0.70 |

The earlier runs and the long one still kept the lock through a batch. Two more runs were void: a daemon found itself cut off, once of each build, at a load of over 200 on the machine.
The long window is the better guide to a node that has run for a while, since part of the second pass's gain is in a node's first minutes. In that run the build before the pass took 0.93.

In `versus -nodes 400`, discv5 with cached pings took 18.9, 21.6 and 20.2 times the library's 27 to 29 µs. That does not compare with the 32 times at 1,000 nodes, for which no cores were free. Side by side at 400 nodes, in one run, the library took 0.98 of b3da1c1.

Before it, at 228dd45, as shares of b3da1c1. The usual window is 25 to 55 s after the start and holds one save. The long one is 100 to 220 s, and holds one too.

| Flood | b3da1c1, µs a sample | Usual window | Long window | Floor |
|---|---|---|---|---|
| The lab's mix | 41 | 0.92, 0.90, 0.93 | 0.91 | 0.61 |
| Pings | 62 | 0.91, 0.94, 0.92 | 0.91 | 0.71 to 0.73 |
| Challenges | 73 | 0.91, 0.92, 0.91 | 0.92 | 0.68 to 0.71 |

The library, in `versus -nodes 800` beside b3da1c1's, took 0.97, 0.92 and 1.02. discv5 was not run again, so it stays at about 33 times.

## Where it goes

One profile under the mix at 228dd45, in µs a sample.

| | Daemon | Floor |
|---|---|---|
| Verifying; signing | 9.6; 1.0 | 9.2; 1.0 |
| Sending; receiving | 9.7; 8.2 | 9.0; 8.0 |
| Handling packets | 5.6 | 0.6 |
| Draws, timers and warming the table | 3.2 | 0.2 |
| Dealing; the API | 1.5; 1.7 | 0; 0.4 |
| Saving | 1.2 | 0 |
| The collector; the scheduler; the rest | 1.1; 1.1; 1.6 | 0.5; 1.0; 0.8 |
| All | 45.5 | 30.7 |

The 15 µs between them are flat. The largest single jobs are remembering announcers (1.1), reading a list a second (1.0) and warming (1.0). Half of the collector's garbage is the verifier's tables, which its library allocates for each batch.
Under the other two floods, the kernel's sending alone is nearly half.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| Rounds over a pipe, a bunch in one write. It also ends a wake-up for each bunch, when the client read its last round late | About 7%, between two runs | Yes |
| A save packs its hosts at 7 bytes each, for a copy at 24 | Up to 5% in the usual window, and a quarter of that later | Yes |
| No fragments until a path needs them, so the kernel picks no IP ID | 1.5% under the mix; 3 to 5% under pings | Yes |
| Warming the table after a rest, measured again | 2%, 3%, 3% | Yes |
| The pacer's following of rounds, measured again | 2% before the pipe, and 5% with it | Yes |
| Keeping a sector, which the quicker join needs | Costs 2 to 5 pings a second, about 2 to 3% by the profile | Yes |
| No list for the flood's pulls | 3%, and half of the bytes sent | No. Crowds and small networks repeat their pulls honestly, and attackers would send pings |
| A rest of 1.5 s, with the stream's bunches as they are | 1.5%, and one request of 19,000 went unanswered | No. It outlasts the peers' repeats |
| `GOGC=200` | 0.3 to 2%, for 2.8 MiB | In the second pass |
| Lists written every 5 s; batches of 128 packets; no yield; no giving way | None | No |
| Draws of one host within 3 s share a handshake (85abb4f) | In `versus -nodes 600`, 22% of the CPU and 30% of the packets. Nothing at 12,000 prefixes | No. It is one more mechanism and threshold, and would move the discv5 figure only because that network is small |

Sharing is the one known way toward 40 times. It would be worth having if networks of under a few hundred prefixes came to matter most.

## Packets at full size

In `tessellate` at 6,000 simulated nodes, a steady node sends about 105 packets a second: 29 challenges, 8 pings, 1.5 pulls and pushes, and 65 replies. About 40 of the replies go to attackers.
A request from a forged source can't be told from a stranger's, so a node that left those unanswered could be made to look dead. We found none of them that is safe to drop.

## A start

The first 150 ms of a daemon take 15 ms of CPU and 1,450 page faults, about as at b3da1c1. Packages' initialisation is 4 ms, of which gRPC reflection is 1, and making files is 5. Nothing there is cheap to remove.

## Wrong guesses

- **That warming and following bought nothing.** They seemed to, until the builds took turns.
- **That fewer collections would gain what the collector costs.** A larger heap is a colder one, so they gain less.

## A second pass

A profile beside the floor, kernel included, gave 52.5 µs a sample against 31.3 under the mix.

| | Daemon less floor, µs a sample |
|---|---|
| Packets: announcers 1.4, the one list a second 1.6, answering pulls 1.0, the rest | 5.7 |
| The stream: dealing 1.4, writing 1.0, encoding 0.9, the rest | 3.9 |
| The one save in the window | 2.8 |
| Sending and receiving. There are six more packets a second | 2.6 |
| Draws, timers and warming | 3.2 |
| The collector | 1.5 |
| Verifying, the scheduler, and the review every 5 s | 1.5 |

Waking is not the cost. All system calls of a step but the socket's two come to 0.9, of which `getrandom` is 0.09 and futexes nothing. The monitor thread takes 0.1, the search of requests under 0.1, and a step's scan of the slots 0.04.

| Change | Gain by itself | Kept |
|---|---|---|
| `GOGC=200` | 2.5 to 3.5% in four runs, beside huge pages. The peak goes from 25 to 27 MiB. Hostile clients take it to 84 MiB at most, as the soft limit still holds | Yes |
| A serving keeper confirms no second host of a prefix | 2 of a young node's 8 pings a second. From -2 to 4% in six runs, and 2% on average. It fades as the memory fills | Yes |
| A save writes its hosts without a copy | 0.3 to 0.8 µs in the usual window, by the profile | Yes |
| A round's texts stay in the encoder's buffer | 0.25 µs, by the profile | Yes |
| Warming the filters of contacts and mentions too | 0.65 µs less in look-ups under pings and 0.2 under the mix, for 0.2 more of warming | Yes |
| Fetching only the entries of a batch's senders and a list's hosts, with overlapping reads (34ac4b8) | From 3% worse than warming to the same | No |
| Huge pages under the heap (94d406d) | From 4% worse to 1% better, in five runs | No |
| Keeping the lock through a batch | None in the profile | No |

Not built: checking signatures at every second step, which would save about 1.3 µs. Only an answer that comes within one step can wait, or the prefix's next host is asked.
The benchmark's peers answer at once and real ones rest first, so that gain would be the benchmark's alone.

The wrong guess was that misses of the cache and the TLB could be overlapped or avoided. The look-ups still took two thirds of their time after their entries had been fetched, and we did not find out why.

## Left

Under pings and challenges, the floor alone is 0.7. The census copies its draws twice every 30 s, which is 0.2 µs a sample.
Reaching 0.85 under all three floods takes fewer handshakes or lists for each sample, or a faster verifier from a library.

# Measuring a daemon of a typical age

A node that keeps keys costs less the longer it and its peers have lived. A benchmark lasts two minutes. The prototype read its keys from a file, so its hits were whatever
the benchmark chose. And `bench/cmd/steady` had a world in which nobody ever left, every prefix had four hosts, and nobody sent a ping.

## The options

| Option | Why not |
|---|---|
| Keys from a file, or a hook that fills the table | The hits are forced, and the memory is still a newcomer's |
| A warm-up of real handshakes at a high rate | A daemon draws at most 320 a second, so two minutes stand for half an hour |
| Age a core in the simulator, and move it into a daemon | It needs the core's insides, for each release, and leaves the simulator's garbage in the measured heap |
| Trace the shipped program's system calls for the clock | It would measure the very bytes that ship. But it breaks once the clock is read without a call, which then happened |
| **Another clock, put in at build time** | Chosen |

## The design

`bench/build` compiles any checkout with one more file in `internal/node/host/clock`, by `go build -overlay`. No file of the product changes. While the daemon ages, a sleep tells the world
its length, the world plays that span over the real socket, and the daemon goes on at once. Afterwards the clock is the real one with an offset. An hour takes 12 to 16 s of a core.
So the memory, the keys, the filters and the heap are all of that age, whatever a release keeps. It has no client meanwhile, and no flood.

Each release also gets its own client and library, since the client decides part of a daemon's cost. Its peers speak its own protocol: `bench/internal/former` has the boxes of 0.8.

**The population** (`bench/internal/world`) has 50,000 nodes in 10,800 prefixes, as uneven as Ethereum's, and attackers in 1,200 more.

- Lives are exponential. A node that leaves is replaced in its prefix, with another address and key. Lists name the dead for as long as real ones do.
- Honest peers are 20 to 300 ms away, lose 1% each way, and read their sockets every 750 ms.
- Attackers take a fresh key for each meeting, take up every offer, and bring a fresh share whenever they call.
- **Honest peers agree only as many keys as real nodes would.** A sampler then agreed none while young, and took two hours to serve all its callers if alone in its prefix. Now it starts [chains](hash-chains.md). That is a model of the product's rule, in `willing.go`, and must follow it.
- **The daemon gets what it sends.** Every handshake of a network has a caller and a responder, so the mean node answers the same mix that it asks for. Each challenge of the
  daemon's brings one back with the same proof, and each ping a ping. A ticket comes from a caller that really got it from this daemon. That stands for callers of all ages, without a model of 50,000 tables.

For 0.8.2 this world gives the old one's figures where nodes live for a day: 214 packets a second and 135 GB a month.

## Which age is typical

A real daemon lived for 48 virtual hours among nodes that live for a day (`steady -life 24h -age 48h -trace 30m -flood 0 -seed 11`, at cf816e89).

| Handshakes by a kept key; by a new one | Voter | Sampler |
|---|---|---|
| First half hour | 44%; 54% | 0; 0 |
| Second | 73%; 27% | 37%; 46% |
| Around 2 hours | 82.5%; 17.5% | 77%; 6% |
| 4 to 23 hours | 84%; 16% | 79.5%; 3.3% |
| The worst half hour after the first keys expire | 82%; 18% | 78%; 10% |
| **A whole life,** each age weighted by the chance of reaching it | **82.5%; 17.5%** | **76.6%; 4.7%** |

Cost is linear in these shares, so the daemons are measured at two hours. The first guess was 150 minutes, by arithmetic, which flattered a voter by 0.7 points.
The same arithmetic gave 87% for a life. It left out contests, whose hosts have no place in the memory, and that a better-ranked newcomer displaces a host that has a key.

At a churn of 3% a minute no one age will do, since a sampler changes its ways at half an hour. Four daemons stand for the quarters of all nodes, at 4, 16, 33 and 69 minutes.
A single age of 19 minutes would have hidden that older samplers then paid for 11% agreements to get 8% hits, and cost 1.04 of 0.8.2. That find led to the flag Old.

The table is fullest later, so `bench/costs` has one row of a voter at ten hours for its memory.

## What it leaves out

The author of the keys read the model, and found it fair but for the first two of these.

- The dearest attacker for a sampler keeps its ID, ignores short challenges and boxes each long one. That adds 2 to 3%, by arithmetic. Attackers who keep their keys add 0.2 MiB.
- Against that, hostile callers always bring a share, which is 5% of a sampler.
- Under a flood of plain challenges only the measured daemon is flooded. The row for shares has every node flooded for ever, so no keys are kept.
- Floods of challenges now all ask for brief Answers, which is a little cheaper for 0.8.2.
- Peers neither knock nor want announcements, and lists name no recent callers. So a newcomer is heard of later than in a real network.
- **The median poll is a poor measure.** Nearly half of the polls need a repeat, so it jumps between 335 and 378 ms with the load of the machine. The mean is given too.
- 0.8.2 sends a whole round of keeper's pings within seconds, so a run must last for two minutes.

## Starts

`bench/cmd/starts` uses the same population at 3% a minute, with the flood, and without the mirror. It times from the launch of the process, or the heal, until the application has its first round.
Peers call a newcomer only once it has announced itself, and give a prefix one whole list of each kind, as real ones do. Their rests and round trips are the benchmark's own
constants. With the product's, a change there would have sped up the earlier release too. One seed of eight is hostile, and attackers play none of the lab's lies, so the simulator's starts are slower.

## What went

`bench/cmd/floor` was the least program with 0.8's packets and cryptography: 23 µs a sample, and 86 a vote of 200 bytes. Those packets are gone. It was last in 7b3a4410.

## The comparison

0.8.2 and 580a7539 took turns on an idle machine of 32 cores, with 16 rows at once: `SEED=75311 bench/costs`, with the rows named. A run took 3.5 minutes. The host's speed drifted by a tenth between runs, which
is more than several of the gains. Two builds side by side in one run of `steady` differ by about 1% when equal, and are the better tool for a small change.

| µs, run by run | 0.8.2 | 580a7539 | Medians' share |
|---|---|---|---|
| `vote-day` | 99.5, 111.7, 104.5 | 79.9, 92.0, 72.2 | 0.76 |
| `vote-churn` | 106.1, 130.5, 108.4 | 98.3, 108.7, 90.9 | 0.91 |
| `vote20-day` | 49.1, 53.4, 52.8 | 46.2, 51.5, 43.4 | 0.88 |
| `flood-day` | 33.3, 38.5, 35.5 | 34.6, 38.4, 31.8 | 0.97 |
| `flood-churn` | 40.2, 45.9, 39.9 | 42.1, 47.9, 42.5 | 1.06 |
| `challenges-day` | 57.1, 62.2, 62.6 | 59.2, 64.0, 57.9 | 0.95 |
| `challenges-churn` | 66.2, 76.2, 69.8 | 68.7, 76.0, 73.6 | 1.05 |
| `shares-day` | 57.5, 62.7, 63.3 | 62.4, 72.0, 59.7 | 1.00 |
| `trickle-day` | 27.5, 30.3, 29.4 | 38.5, 42.8, 37.7 | [1.31](hash-chains.md) |
| `vote-library` | 90.0, 106.7, 93.7 | 68.9, 78.6, 64.8 | 0.74 |
| `vote-json` | 108.8, 130.4, 117.0 | 90.9, 102.4, 84.9 | 0.78 |
| `vote-grpc` | 113.1, 124.1, 117.0 | 94.9, 109.0, 82.2 | 0.81 |
| `vote-24` | 86.6, 109.9, 90.7 | 82.8, 98.1, 82.4 | 0.91 |
| `flood-library` | 37.4, 44.1, 41.5 | 40.8, 46.1, 37.7 | 0.98 |
| `flood-24` | 60.6, 64.4, 62.4 | 66.0, 77.2, 67.8 | 1.09 |

- **Polls were slower:** the median by 5 ms where nodes live for a day, and by 19 at the churn and among 24 prefixes. The longer pauses that caused it were reverted, which gave back 3 to 7% of a vote's gain.
- **After that revert** (5676c790), one run side by side on a busy machine gave a vote 0.76 for a day and 0.87 at the churn, and 0.83 of the bytes. The median polls took 334 ms for 338, and 376 for 377. Another gave a flooded sample 0.91 through JSON and 0.92 through gRPC, and a vote of the library among 24 prefixes 0.95. In both, 0.8.2 was aged for under two hours where nodes live for a day, to save time.
- **A flooded sampler gains little.** Public keys were three tenths of its time. A quarter of its handshakes still need them, since attackers and contests' winners have no key, and hostile callers buy two agreements a second. Side by side on a busy machine it took 0.88 to 0.91.
- **At the churn a sampler keeps no keys,** so nothing offsets the collector's tighter setting. Side by side, GOGC 55 took 1.02 of 0.8.2 there, and 75 took 0.98. For a day both took 0.91, but 75 had 10.7 MiB for 9.9, which is the limit of 1.2. So 55 stays.
- **Among 24 prefixes a flood's contests** go to hosts that have no place in the memory. 0.8.2 kept their keys too, so 83% of its handshakes had one, for 63% now.
- A voter's own memory at ten hours was 9.5 MiB for 8.8. In the library it is 8.1 for 6.6.

`versus` ran three times each for 1accaed and 5b76cc52. In the third, discv5 fell short of its rate on a busy host and took 828 µs, for our 17.2. That run is left out of the ratio.
Its window is the first minute, when the keys are agreed. With 400 identities and 100 s to warm up, one run side by side gave 16.0 µs, for 17.1 of 0.8.2 and 24.4 of 1accaed.

# What the fixes of 0.8 cost

7507e34d and b178374c took turns under `bench/costs flood voter fast-voter library`, three times each, on an otherwise idle machine. These are µs a sample, in the order of the runs. In the first old run the cores waited 16 s for their host, and in the others under 0.3 s.

| Row | 7507e34d | b178374c |
|---|---|---|
| Flooded sampler | 36.8, 35.3, 34.6 | 35.1, 35.6, 35.5 |
| Voter | 100.9, 94.4, 89.8 | 89.3, 92.1, 91.9 |
| Voter at 20 rounds | 50.5, 44.9, 45.6 | 45.1, 46.0, 45.7 |
| Library | 17.6, 16.3, 17.0 | 17.3, 16.9, 16.6 |

Each new median is within the old range. Traffic differs by under 1%, and memory by up to 0.3 MiB. Both builds got 99.98 to 99.99% of the votes.

These rows have no fault. The extra draws near and under the floor were not timed.

## At 1be33f10

The method is the same. The old runs' cores waited 0.1, 2.2 and 4.8 s for their host, and the new ones' under 0.4 s.

| Row | 7507e34d | 1be33f10 |
|---|---|---|
| Flooded sampler | 34.3, 34.0, 36.3 | 35.3, 41.4, 37.5 |
| Voter | 100.5, 99.0, 105.5 | 102.9, 117.1, 110.9 |
| Voter at 20 rounds | 50.0, 48.6, 53.3 | 51.6, **failed**, 52.0 |
| Library | 16.9, 16.0, 18.8 | 16.8, 16.5, 17.9 |

**The medians of the first two rows are 9 and 10% higher,** and over the old range. In the first and third pairs the gap is 2 to 5%, traffic is within 1.5%, and both builds got 99.98% of the votes or more.

In the second new run the fast voter got an `expired` refusal, which ends its row. That run lasted 8 s longer than any other, and its other daemons had 2 to 4% more traffic and 99.89% of the votes. That fits a stall of the whole machine, but was not traced. [A schedule now reports more such stalls](bugs/closed/stale-polls-silence-schedule.md).

## At 00e5e36d

The method is the same, and no run's cores waited over 0.3 s for their host.

| Row | 7507e34d | 00e5e36d |
|---|---|---|
| Flooded sampler | 35.7, 37.0, 33.7 | 33.3, 35.5, 35.3 |
| Voter | 106.5, 109.3, 100.9 | 104.3, 107.0, 106.9 |
| Voter at 20 rounds | 52.0, 53.3, 49.0 | 49.9, 53.1, 52.5 |
| Library | 17.1, 16.4, 15.3 | 17.5, 16.2, 15.7 |

Each median is inside the old range. In the worst pair the new build is 3 to 7% dearer. Traffic is within 1%, and both builds got 99.98% of the votes.

## At 43686bab

| Row | 7507e34d | 43686bab |
|---|---|---|
| Flooded sampler | 32.9, 33.8, 34.7 | 39.8, 35.1, 37.5 |
| Voter | 97.5, 96.9, 105.3 | 119.9, 103.4, 111.1 |
| Voter at 20 rounds | 48.5, 47.4, 51.7 | 58.9, 50.7, 54.4 |
| Library | 16.1, 16.5, 16.6 | 20.0, 17.3, 18.5 |

**The medians are 11 to 14% higher,** and over the old range. The first new run's cores waited 17 s for their host. In the other two pairs the gap is 4 to 11%. Traffic is within 1%, and both builds got 99.98% of the votes or more.

A second set, at 5b59c453, had a busy host: five of its six runs waited 8 to 93 s for it. Its medians were 5 to 9% higher, and inside the old range. Two pairs were within 4%, and the one whose new run waited 93 s was up to 24% dearer. So these runs neither show nor rule out a cost of a tenth.

| Row | 7507e34d | 5b59c453 |
|---|---|---|
| Flooded sampler | 42.3, 33.0, 37.9 | 42.0, 40.1, 39.0 |
| Voter | 130.3, 99.0, 111.6 | 127.4, 120.2, 113.3 |
| Voter at 20 rounds | 65.9, 48.4, 55.1 | 63.5, 59.9, 55.4 |
| Library | 21.2, 19.2, 18.1 | 21.2, 20.1, 18.1 |

## The rules of 0.9.0

Stated facts, the check for a freeze and a draw for each open round, at 4c8cd428. Each checkout's own `bench/cmd/steady` ran eight daemons for 50 s, in three alternating runs on an otherwise idle machine. The hypervisor kept the four middle runs waiting for 4 to 12 s of CPU, so the first and the last compare best.

| µs a sample, in the order run | 9d205b9b | 4c8cd428 | Medians |
|---|---|---|---|
| A voter | 107, 122, 124 | 127, 128, 112 | +4% |
| A flooded sampler | 37.8, 40.3, 40.8 | 41.1, 41.4, 38.7 | +2% |

Bytes (139 and 347 GB a month) and a daemon's own memory (9 MiB) did not move. The changes were not timed one by one.

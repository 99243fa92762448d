# What the fixes of 0.8.0 cost

7507e34d and b178374c took turns under `bench/costs flood voter fast-voter library`, three times each, on an otherwise idle machine. These are µs a sample, in the order of the runs. In the first old run the cores waited 16 s for their host, and in the others under 0.3 s.

| Row | 7507e34d | b178374c |
|---|---|---|
| Flooded sampler | 36.8, 35.3, 34.6 | 35.1, 35.6, 35.5 |
| Voter | 100.9, 94.4, 89.8 | 89.3, 92.1, 91.9 |
| Voter at 20 rounds | 50.5, 44.9, 45.6 | 45.1, 46.0, 45.7 |
| Library | 17.6, 16.3, 17.0 | 17.3, 16.9, 16.6 |

Each new median is within the old range. Traffic differs by under 1%, and memory by up to 0.3 MiB. Both builds got 99.98 to 99.99% of the votes.

These rows have no fault. The extra draws near and under the floor were not timed, nor were the fixes after b178374c.

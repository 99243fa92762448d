# Judging independence, and the rate asked for

## The problem

With every client at 20 rounds a second, dc743fb's lucky streaks were half again as common as those of independent draws, and the lab printed "Every promise held". It measured independence, but judged nothing by it. It also held every client to 80 samples a second, whatever it had asked for.

## What was chosen

A fifth verdict, with the three bounds of [judging](../lab/docs/judging.md#independence), over all measured clients together. "Steady" goes by each client's own rate. On 1,500 simulated nodes at 20 rounds a second, the old dealing now fails: 93.3% of the prefixes, and streaks at 1.53±0.04.

## What was tried

| Question | Lost | Why |
|---|---|---|
| The error of a count of streaks | Its square root | Streaks come in clumps, since a window that is lucky makes the next one so. In that run the root of 242,815 is 493, and the true error 1,648. The judge sums each ballot's count, squared |
| A run too short or too small to measure | "Not judged" | It would turn `promises_held` false for every network under 100 prefixes, which outside scripts read. Such a run gets no fifth verdict |
| Rounds that share over half with an earlier one | One bound at every size (draft 15) | Among 125 nodes, 40% of dc743fb's rounds did so against 0.4% of independent ones, while breadth and streaks were as they should be. Chance gives any two rounds three or four common prefixes there. The bound applies from 3,000 prefixes, where it is promised |
| How many prefixes the ideal sampler draws from | All that the plan has (draft 15) | Under `ghost-pump` and `sulk` three quarters of the hostile prefixes never answer, so a sound node showed 92%; under `flicker`, 96%. Hidden prefixes are left out, which makes the verdict lenient under `flicker`, where they answer half of the time |

The last two were wrong guesses that I committed before the whole set of scenarios had run.

## A second reading

A reader who had not written it went through every change to the judge, and through the tests of the limits, for anything more lenient than before.

- **Hidden prefixes.** The ideal sampler lost every hostile prefix under any pump. Only a bold one hides any, and then three quarters. Among 125 nodes that excused up to a tenth of the breadth in `poison-pump` and `cannon-pump`, where the bound is a fiftieth. The judge and the attackers now share one rule, and the four scenarios hold at 99.5 to 100.7%. `drip` and `flicker` are still judged leniently.
- **Dues under an AS map** explain, and decide no verdict. But they were parts of the uncapped count, so beside a large cloud a starved node would have looked merely unlucky. They now add up.
- **Not more lenient:** the stamps of replies, since a later handshake can no longer vouch for a round; the pace, which at 80 samples a second allows one round as before; and agreement, where a first streak now decides even against a long lead.

# Making a great crowd's samples count

This adds to [sharing-a-prefix.md](sharing-a-prefix.md). [The bug](bugs/open/k15-crowd.md) has the limit, and the earlier attempts. [full-contests.md](full-contests.md) has what came after.

## Problem

Of 2,500 nodes in one /16, four to seven went unsampled for 2 minutes, where ideal draws leave 0.04. Counting the starved can't tell designs apart, since a run takes 12 core-minutes and gives one small number.

So a probe (not committed) logged each sample of the crowd's prefix, with the part of the tenure that its host had won. That gives 40,000 samples in 2 minutes, and hundreds of long waits whose number falls threefold with each 10 s. All runs are of `crowd-2500.toml`, one each.

At 2c504bcf, seed 501, with 7 starved:

| | At nodes outside the crowd | At its own nodes, which are seldom called |
|---|---|---|
| Samples that went to the drawn host, where a quarter is meant | 40% | 70% |
| Variance of a host's samples of that kind, over their mean | 2.7 to 3.1 | 4.3 to 5.1 |
| First contest, by host: a host of a /24 of 15 or more, against one of 7 or fewer | 1.0 | 0.41 |

There were three causes.

1. **Winners came too late.** A seat's second sample comes 5.0 to 8 s after its start, and the first winner was seated at 5.6 s. The same held for the later parts, so many hosts took two samples.
2. **Contests were empty.** A node that nobody calls has only lists, and a list's one entry was spent on a rank that could not enter six times in seven.
3. **Contests by host went by subnet** at those nodes, since relayed callers are rationed by subnet.

Whatever is left goes to the drawn host. Each host of the crowd has a place in only about eight memories here, so those samples come in lumps.

## The design

- Winners are seated before their part begins. The parts by subnet still make up half of the time.
- In a contest by subnet, a list's entry goes to the first subnet that may enter.
- A node finds great crowds by how fast they use up their mentions, which loudness can't raise. Its lists name one recent caller of each twice in a row, and that host may enter a contest by host whatever its rank. Callers that find their subnet's mentions used are favoured, which makes up some of what a full /24 lacks.
- A subnet's second mention counts one time in four. Fakes used both and a volunteer one, so it was relayed half as often as their subnets.
- A caller whose subnet has been heard is asked to push only on far stronger signs of a flood. An honest crowd had been asked until it had used every mention.

The earlier seating, and the easier entry of listed hosts, apply only among 480 prefixes or more. In a smaller network any crowd has samples to spare.

## The steps

Runs of 4 minutes, on seeds 501 to 504. Waits are those after a host's first sample, of which even independent draws leave 17 over 60 s. Neighbours of fakes are given as a share of their due, which grows with time.

| Step | To the drawn host | Waits over 60 s | Samples of a host in a full /24 | Neighbours | Pushes a second |
|---|---|---|---|---|---|
| Before (6 minutes, so about 28 are ideal) | 55% | 372 | 12.4 | 0.85 | 0.8 |
| Earlier seating, the first that may enter, and marks for any prefix that looks drowned out | 28% | 47 | 14.0 | 0.68 | 0.8 |
| Marks from 16 cells that any new caller can take, filled by loud callers | 28% | 37 | 12.6 | 0.64 | 0.8 |
| Filled by any caller; the second mention counts one time in two | 28% | 50 | 11.6 | 0.75 | 0.8 |
| One time in four; fewer pushes (3bf85d4e) | 28% | 66 | 11.8 | 0.87 | 0.6 |
| Cells kept by the pace of mentions, and full subnets favoured (58402139) | 28% | 54 | 13.7 | 0.91 | 0.6 |

The first row's three changes were not run apart. The differences in waits after it are near their noise. An earlier run of the first that may enter, alone, [cured nothing](bugs/open/k15-crowd.md).

## Result

At 90095b0c, on five seeds drawn beforehand (99344, 76210, 69163, 13112, 64156), none starved. The longest waits were 92, 109, 101, 120 and 107 s. Neighbours of fakes got 0.95 to 1.00 of their due, and a node sent 1.03 to 1.04 packets a sample, against 1.04.

| Waits of over | 60 s | 70 s | 80 s | 90 s | 100 s | 110 s | 120 s |
|---|---|---|---|---|---|---|---|
| Before, one run | 485 | 232 | 118 | 64 | 26 | 17 | 6 |
| Now, mean of the five, without newcomers | 164 | 51 | 19 | 5.8 | 1.8 | 0.6 | 0 |

So we expect 0.2 to starve in a run, and five runs without one were a little lucky.

With 2,000 of 4,000 nodes in one of about 1,980 prefixes, each is due 9.7 samples, as when a prefix has 4.5% of a network of 22,000. On seed 40517, 54 starved before and 6 now. Ideal draws, half of them by /24, leave 4.4, and 1.4 more in the launch.

## Costs

- It is more code, not less: about 160 lines.
- Empty contests had favoured the neighbours of fakes. In `neighbours` with 1,000 nodes they got 1.23 and 1.25 of their due on two seeds, and 1.06 and 0.97 with the first versions of this design.
- In `tessellate` with 800 nodes a node sends 0.2 to 0.3 more challenges a second, of 31.
- Among 480 prefixes or more, a liar's list can be sure of entering a third party in one contest of each kind. That was so only from 8,400 prefixes on.
- Two volunteers of one /24 are each relayed 0.9 times as often as a lone one, and 0.42 times if all call 60 times as often. Half is their due. Our first guess was a quarter.

## Wrong guesses

- **That filling the contests would cost the neighbours nothing.** They had lived on empty ones, which left the seat to the memory's ranks.
- **That cells which any new caller can take would do.** They work here, where the crowd is half of all callers. Among 50,000 nodes a cell would be taken before the crowd's next call, by arithmetic.
- **That one rule of timing would suit every size.** With exactly half by subnet, a test of the volunteers' half became a coin toss. Small networks keep the old slack.

## Weighed, not built

Figures are the starved in a run, from a model in which places and contests are Poisson. It gives 0.21 for a design like ours, and 0.06 for ideal halves, both with the launch.

| Idea | Why not |
|---|---|
| All three contests by host (0.10) | Halves what a volunteer is sure of |
| A contest for the first sample too (0.13) | A fourth handshake. Only the memory's ranks are proof against any loudness |
| Not asking a prefix's last winner first | It helps only where a node draws a prefix twice in 2 minutes, which is in this scenario and not among 50,000 nodes |
| Marking a host by its position in the list | Hosts on other ports come last in a packed list, so a port would move a share |
| Turns by a public clock | Nodes still choose independently, so a host's count is still Poisson |
| Having the holder name a neighbour | A crowd's own nodes hear too few callers to know each other |

## Left

A crowd in a few full /24s uses too few mentions to be marked. No run had more than 5,000 nodes. Among 50,000 under the full flood, a list has room for only some of the great crowds, hostile ones included.

## A second reading

**Liars gained by marking dead hosts.** A marked host went before any listed one, so one hostile list spoiled a contest whatever the honest ones had named. And honest lists may mark nobody: a hostile prefix with fakes in 70 subnets keeps its cell for good, and 1,200 of them leave none of the 128 free.

These are the samples of a crowd that go to a host new to its seat, at one node among 12,000 prefixes that nobody calls. Each is of about 1,300 samples, and good to 0.02.

| Honest lists | A tenth of the lists | 2c504bcf | Marks go first | **Now** |
|---|---|---|---|---|
| Mark a host | Name nobody | 0.86 | 0.95 | 0.95 |
| Mark a host | Mark dead hosts | 0.81 | 0.89 | 0.89 |
| Mark nobody | List dead hosts | 0.81 | 0.87 | 0.87 |
| Mark nobody | Mark dead hosts | 0.81 | **0.77** | 0.89 |

The precedence is gone, and all entrants compete by rank. A list that marks a host of a prefix enters its others only by subnet. So where every list marks, the contests by host have the entrants that they had, and a liar has one entry among the lists like anyone. One run of `crowd-2500.toml` after that, on seed 99344, starved none. Its longest wait was 111 s, within the 92 to 120 of the five before.

Hostile crowds can still take all the cells, at no cost beyond their flood. A great crowd then keeps the earlier seating, and loses the marks' help for its full /24s. That [was mended later](bugs/closed/hostile-crowds-take-marks.md).

One run of `crowd-2500.toml` in which no list marked anybody, on seed 99344, **starved one node**, for 125 s. It had 252, 94, 51, 21, 8, 2 and 1 waits of over 60 to 120 s. So the attack about quadruples the longest waits, and leaves most of the gain over 2c504bcf. More or fairer cells would not help: hostile crowds look like honest ones, and a list has room for 8 of 1,200. A caller would have to say which prefixes it has seated. That was not built.

**What held,** by reading:

- A liar can have a third party challenged once for each list, if its prefix has a seat. From 480 prefixes up that is at most the load that 12,000 always allowed, since fewer nodes read the lists.
- A node of 0.6.0 takes a marked host for a listed one, and counts its address once. It writes no marks, so among its lists the third row above applies. No mixed network was run.
- Marks move nothing between prefixes.

## Whether marks can be fair, or are worth keeping

**Fair room gains nothing.** Among 1,200 hostile crowds, none of 500 lists marks the honest one. With 65,536 cells, so that nearly every crowd has its own, 2 do, and 3.3 are its due. Attackers have a tenth of the prefixes, but can have nearly all of the great crowds. To hold them to a tenth of the marks, a list would have to choose among all 12,000 prefixes, and would name the honest crowd ten times less often still.

These runs are one each, on seed 47748. `placement = "even"` makes each hostile prefix a crowd. The small scenario is `crowd-2500.toml` with 2,100 nodes, 1,000 prefixes and a crowd of 1,050.

| Scenario | Marks | Waits of over 60, 70, 80 and 90 s | Longest | Starved |
|---|---|---|---|---|
| Whole, with 120 hostile crowds of 167 | Yes | 98, 26, 9, 4 | 98 s | 0 |
| Small | Yes | 25, 12, 2, 0 | 89 s | 0 |
| Small, with about 110 hostile crowds of 75 | Yes | 32, 12, 3, 2 | 99 s | 0 |
| Small | No, but any listed host may enter a contest by host | 44, 15, 3, 2 | 161 s | **1** |

So the hostile crowds that this scenario's attackers can form did no clear harm, while both runs without marks, here and above, starved a node. That is thin evidence, but the marks stay. No run had 1,200 hostile crowds.

## Five more seeds miss the requirement

Over five fresh seeds, at most twice as many were to starve as with ideal draws, plus one. That is 1.4, or 1.6 with the launch. These seeds were drawn beforehand, and ran at commits from b8c71f67 to 32445dd1. **Three starved.**

| Seed | 681956 | 648643 | 675235 | 672628 | 642969 |
|---|---|---|---|---|---|
| Starved | 0 | **1** | 0 | 0 | **2** |
| Longest wait, s | 104 | 133 | 120 | 102 | 168 |

All three were in full /24s, and so due 10.4 to 11.6 samples by subnet, where an even share is 15.9.

We suspected the changes to contests since 90095b0c. But the figures that rest on thousands of nodes have hardly moved:

| | 2c504bcf, one run | 90095b0c, five | These five |
|---|---|---|---|
| A node's samples as a share of its due: first percentile | 0.38 | 0.52 to 0.55 | 0.51 to 0.54 |
| Tenth percentile | 0.70 | 0.76 to 0.78 | 0.76 to 0.78 |
| Seconds until 99.9% of the launch have been sampled | 97 | 71 to 84 | 74 to 82 |

The long waits were not counted again, so a small loss can't be ruled out. The ten runs together give 0.3 a run, near the 0.2 that we expected. At those rates, five seeds meet the requirement 56 to 74% of the time, and the first five were lucky. Nothing was changed: [the cures that we know](#weighed-not-built) would at best halve the rate, at the cost of a volunteer's share or of another handshake.

### What is left to gain

We went through the probes of the first five runs again. Of their 819 waits of over 60 s, 317 began with a host's start in the launch. Nobody is sampled for the first 25 s of that, and until 60 s contests lack entrants, so that only 68 to 83% of the samples count.

| Idea | The most that it gains, by arithmetic | Why it was not built |
|---|---|---|
| Full contests from the first view | Under two fifths of the starved | The 25 s would remain |
| Weigh the contests by host so that every host has the same due | A half | It needs each /24's size, and a node sees only whether two mentions are used |
| A host that has not been seated for long calls more peers | Nearly all | [Fakes can pretend to seat it](superseded/evenness.md), and in this scenario they do |

# Tests that fail by chance, or pass by their seed

Fixed for the one that could fail on an unchanged tree. Found by the project's own readings (K97 to K100).

A seeded test gives the same result in every run, so it can fail only after a change moves its random stream. Each was run on other streams at b7094f5e, to find why it then does.

| Test | Could fail in a rerun | On other streams | Cause |
|---|---|---|---|
| `TestFourNodesAreToldThatEightAreNeeded` | **Yes, 1 in 6,397** | | A node that has not drawn a peer for 25 s truly has two verified. The test is now seeded, and 100 runs gave the same counters at all four nodes |
| `TestALinkThatIsALittleShortIsNotUsedUp` | No: 40 runs on a busy machine had one trace | About 1 in 100, as measured before | [An open bug](../open/short-uplink-collapses.md) |
| `TestASlowLaunchServesNineTenthsInTwentySecondsAndAllInThirtyFive` | No | 28.2, 32.1 and 32.4 s, for 35 | The slowest of 700 has a long tail, within the promised 60 s |
| `TestRoundsAreIndependentHoweverTheyAreAsked`, the five cases with misses or a dead third | No | 7 of 30 fail | Six cases passed a bound on cost, which moves by half from minute to minute. In two, a run of misses [outran the margin](../open/k79-dependent-after-a-jump.md), and the rounds said `tooSoon` |
| `TestForwardedNodeIsCheckedThoughItsSeedHasNoIntroductionsLeft` | No | 1 of 400 fails | **The product's.** Among 45 peers that could not knock, the node had called all within 13 s, and its only two strangers in the step in which they pinged it. Where its peers say that they can't knock, it is now announced untested, and 400 of 400 pass. Earlier releases on a `Transport` do not say so, and among them it can remain |
| `TestRoundsDoNotEchoWhileAUserIsShortOfSeats` | No | 4 of 16 fail, at a later commit | Three had a single echo, 5 to 10 s after a start among dead hosts. That is far under the promised 1 round in 200, but a case has only 200 such rounds. In the fourth, a node that had just healed refused its caller as too slow |
| `TestNetworksThatNoListCovers`, `liars-40` | No | Not swept | Its 90 s are mostly a launch. Attackers are all there first, so they have 47.7% of the first samples, 41.0% after 30 s more, and 40.2% in the end |
| `TestSmallNetworkCountsWhatACutHasLeft` | No | 5 of 30 fail | **The product's:** `status` [counted too many](k12-wrong-counts.md), while the refusal was within its limit. Since that count was mended, 30 of 30 pass |

No limit or seed was changed.

## At 0.8.1

The three tests of K97 ran on 12 fresh seeds (`-reseed` 1000 to 12000), and `test/uplink` (K96) on seed 6. These failures stay. Their tests are seeded, and no limit was moved.

| Test | Failed | How |
|---|---|---|
| `TestRoundsDoNotEchoWhileAUserIsShortOfSeats` | None | |
| `TestRoundsAreIndependentHoweverTheyAreAsked` | 3 cases, on 2 seeds | The rounds were independent in each. Two cost too much in their one measured minute: 31.5 challenges a second for 31, and 116 for 110. "A tenth missed" said `tooSoon` of 94 seats, which is [the open bug](../open/k79-dependent-after-a-jump.md) |
| `TestForwardedNodeIsCheckedThoughItsSeedHasNoIntroductionsLeft` | 1 | In its first half, whose peers are earlier releases on a `Transport`, as above |
| `test/uplink` | 1 case of 251 | A flooded voter behind a queue of 2 s gave every vote, but refused one round. That was not traced |

`TestAMinuteAfterAnyPassingFaultAVoterGetsAndGivesItsVotes` is not repeated exactly by its seed: 9 of its 16 cases differed in their traces over three runs. All passed, and the 32 that we read gave every vote.

The spare random number is a nonce that a challenge replaces. It is still drawn, since it does no harm, and dropping it would move every recorded seed's run.

# Tests changed for the reading of sectors from drawn keepers

A second reader's verdicts on the tests that differ between 9604b2e8 and 13103c8a, and trials on real daemons.

| Tests | Verdict |
|---|---|
| `TestNoHostileListGivesAttackersMoreOfAFirstView` | Stricter. It takes the place of two, of which one was an expected failure, and adds dead hosts and sectors. Its limit is 10.5% for 10.4, at a standard error of 0.13 for 0.11. That is the same margin, and still under the 11.1% of a spoiled memory |
| `TestStartsInARunningNetworkTakeSeconds` | **Looser:** a join's median may be 7.5 s for 7, and a spoiled disk's 14 for 11. No rule was replaced there. It is the price of the second reading, and a regression |
| `TestJoiningAFullSizeNetworkIsQuickAndCheap`, `TestNewcomerReadsEachSector...` | **Looser:** 300 pulls for 208, and 3,900 packets for 2,900. The same price |
| `TestStartWithAWholeMemoryTakesSecondsAndOneView` | Looser only for a start of under 5 s, by the usual draws of the time that it has gained |
| `TestNoSeatMovesWithItsAnswer` | Narrower: a first view may now be dealt early at every node. `TestHasteBuysAttackersNeitherSamplesNorRounds` judges that |
| `deserted_test.go` | **A feature was cut.** Capped providers had their weight back within 1.5 to 4 minutes. Now that is an expected failure at 5 minutes, and demanded at 45. Fairness is newly demanded meanwhile. Two expected failures went with the code that they were about |
| `unheard_test.go`, and the two newcomers' tests of `census/present_test.go` | Deleted with the guess of what a node has yet to hear of, and **no successor** has their case. So we ran it: under a floor of two fifths, among 3,000 and 12,000, with lists of 12 to 160 names, a newcomer knows 99.8% or more when it first serves. The guess has nothing left to correct. The clause `learning` of `Report.firm` was written for it |
| `crawl_test.go`, `disk_test.go` | Rules replaced, each with a test of the new one. A disk is tried on 40 seeds for 100, at the same share, and no misjudgement is allowed now |
| `audit_test.go`, `seeds_test.go` | The same claims, with the keepers' pings switched off so that the others can be counted |

## On real daemons

| Trial | Result |
|---|---|
| 260 on two cores, a fifth of them far, 10% churn a minute; 7 hostile seeds of 8; `shortlist` with full padding, `slow-lists`, `ghosts`, `poison`, `false-ready`; seed 941 | Attackers hold 10.34% of the prefixes. They get 10.77 ± 0.16% of the first 10 s after 73 restarts with an empty disk, 10.53 ± 0.13% after 50 joins, and 10.50 ± 0.20% after 22 with an old one. They get 10.6% of the whole run. So the empty disks are 0.4 points over the prefixes, and 0.2 over the rest of the run |
| The same, split in halves for 130 s | The median node served 13.8 s after the heal, and the last 25.7. Verified held. Steady broke at 21 callers in the split's first 10 s, on full cores |
| A launch of 150 on one core, beside 9604b2e8; seeds 941 and 942 | Both fill the core. The medians are 29.4 and 27.5 s, for 29.4 and 29.0. In the 12 s before the floor is met the daemons take 47 to 65% of it, for 46 to 61 |

## A later step

| Tests | Verdict |
|---|---|
| `TestJoiningAFullSizeNetworkIsQuickAndCheap` | **Looser again:** 310 pulls and 4,100 packets |
| `TestACrowdThatLeavesCappedProvidersKeepsSomeOfTheirWeight` | **Looser:** 98% in the end, for 99, after a run had ended at 98.9. It is now the same mark as that of its expected failure |
| The keeper's list | Rule replaced: silent hosts must now be forgotten, where they had to be kept. The list's length is checked as before |
| `TestAttackersWhoCrowdIntoSectorsHideLittleFromAFirstView` | New. It bounds the mean of 20 starts, and not the worst |

## The new gate and laps, on real daemons

These are of b3539764, with 130 daemons on two cores and a tenfold flood.

| Trial | Result |
|---|---|
| A quarter of the prefixes lost for good; `trade`, `quit-ahead`, `pounce` and `flicker` at 30% of the nodes; restarts, pauses of 4 s, a split; seed 961 | No promise broke. Every round of the loss was served, and the worst node had 13.8% over 248 s. A node sent at most 95 requests a second |
| A tenth isolated with the attackers, and half of all paused for 3 s in every 3.5; a split of 35%; seed 962 | All the isolated refused, and had 10.0% hostile meanwhile |
| The same run: six links down for 4 s, three times | At least three nodes stopped for 2 to 5 s. The judge does not excuse that for a `loss` fault, so Steady and Recovers broke |

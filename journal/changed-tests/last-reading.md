# The last reading of 0.9.0's changed tests

A model reader's verdicts, from the diffs between 9d205b9b and 3315a4b7. It wrote none of the code and ran nothing, so rates of failure are [the author's](../seeded-tests.md). [An earlier reading](other-seeds.md) judged some of these in groups.

## The margin of 5.5

**The limit fits the product, and the manual overstated.** Attackers in a tenth get p = 0.1 / reach, and a pace of 20 has 6,000 samples in a window. So the margin is (0.15 − p) / √(p(1−p)/6000). The chances below are by the formula in `reach/need.go`, with its skew, and were not measured.

| Reach | Margin at a pace of 20 | One of 50,000 such callers passes 15% in a window |
|---|---|---|
| 82% | 6.6 | About one in 10,000 |
| 81% | 6.25 | About one in 1,000 |
| 80%, the floor | 5.86 | About one in 100 |
| 79%, until the node is pressed | 5.46 | About one in 12 |

`Gate.Pace` is zero unless a node is pressed, and it is pressed only after a shortfall under its floor. So at 80 to 82% it serves paces of 20 to 25, which its own table finds too slow. No seed could give 6.3 to a caller that is served there throughout: the old limit was presumably met only where chance had pressed the node.

The threat model's "5 in a billion" for one fixed window at the floor is right. But its first promise gave one in 10,000 without naming a pace, and "Draws follow need" said that too slow a pace is refused. Both now state the limit. No window over 15% was seen, and the test still forbids one. To refuse such paces from 82% down would close the gap, at the price of halting slow callers over the floor.

## The core

| Test | Verdict |
|---|---|
| `TestStatedPaceHasItsMargin…` | **Weaker with cause,** as above. The new case at 21% shows only that the node gets pressed, since it then refuses that pace. The cases of 30 and over are so near their need that they would meet 6.3 if never refused |
| `TestNodeServesOnlyAsDeep…`, two rounds a second | **Weaker with cause, for a real regression.** One node in eight refuses a pace of 40 at 22% lost, and none did in 0.8.2. That is the price of no short spells, and costs no fairness |
| The same, a higher `min-reach` | **Weaker with cause:** 0.8.2 failed too. The reference now says that the limit is not sharp |
| The same, otherwise | Stricter, since a halt must serve nothing, for 5%. The two cases of a measured pace went with that rule |
| `TestEveryDepthOfLoss…` | Weaker with cause. One run of 28 may have 6.0 for 6.3. The 15% and the promised chance are as they were |
| `TestNodeThatHasChoked…` | **Weaker with cause, and it hid a shortfall.** 0.8.2 failed more often, but the threat model said "up to a minute", and one node took 99 s. It now says so. That second hold is untraced, and the test's name still says a minute |
| `TestSmallRouterRefusesOnly…` | Weaker with cause: 0.8.2 failed more often. Nodes do refuse over their floor, against its name. The known issues now list that |
| `TestRefusalQuotes…` | **Weaker without need.** It failed on 4 of 22 seeds, for 1 of 23, and was loosened with the cause untraced. Three cuts of 60 may now count as few as 1 of 12 prefixes. Programs get that count. It must still be under the need, and the refusal is right |
| `TestEveryHostOfACrowd…` | About as strict. But it too was changed beside a small regression that is untraced |
| `TestAVoterWhoseUsualTraffic…` | Rule replaced, by the README's 45 s from the first refusal. It is later in all, and stricter on the noticing |
| `allowMisses` | Sound. A case that always misses fails its test |
| `luck.wantServed`, in the six tests of a loss of 24 to 25% | Weaker with cause in allowing stops. **Weaker without need in fairness:** a run that stops, and has no window that is 95% full, is not judged at all. It could be held to 15% of half-filled windows, as `TestEveryDepthOfLoss…` is |
| The two tests of a minute after a fault | Weaker with cause at 24%, where no minute is promised. The one of short faults demands it of every run at 23% |
| `TestLateAttackers…`, `TestShallowestDeepCuts…` | Weaker with cause. Each run is held to the promised 40 s or less |
| `TestJoiningAFullSizeNetwork…`, `TestOnlyTheirTurns…` | Weaker with cause, and the worst is bounded |
| `TestSlotsFillInTime…` | Weaker with cause. The miss is a listed bug, with an expected failure |
| `TestAfterItsJoinANodeRests…` | Rule replaced. It takes the product's own word for what is a burst, so only the 30% is independent |
| The six with too few samples | As strict: the same limits, on more samples. Two now judge a mean of three nodes |

## The others

Most are new since 9d205b9b, so they were compared with their own first versions and with the manual.

| Test | Verdict |
|---|---|
| `TestALinkThatIsTooThinIsFoundFull…` | Weaker with cause on each run, at 30% for 45%, and stricter on the mean. 0.8.2 failed as often |
| `reach/history_test.go`, `timer_test.go` | As strict or stricter: dead memories are back, the timer is the real one, and there are 80 events for 75. A node that refuses may now make 120 tries a second, for 60. A reach of 70 to 78%, and an era's first minute, are not judged |
| `reach/held_test.go` | New, and never loosened. It lets one node in 100 go by a size that is over 4% too low. Its visit of 45 s begins with a count, which is the kindest phase |
| `core/freeze_test.go` | Stricter: a freeze early in a proof may give no stale peer, for 6 s of them. That test no longer counts the voidings, and nothing in it demands that the node serves again. The README's "about 2 s" is held only to 6 s |
| `TestARepeatIsAnsweredUnless…` | New, and exact at both edges of `allLate`. It leaves out the rule's other half, a link that is limited, which only the runs of `test/uplink` guard. All 12 pings are lost in 0.2% of readings with 40% in reach, and 3% with 25%, so a lost reply can still cost a vote there. That is a missing vote, and no wrong one |
| `client/unstated_test.go` | New and sound. It judges a poll's age by the time in its vote. Its daemon is a stand-in for 0.8.2 |
| `gossip/delivered_test.go` | New, and exact on both sides of the time to remember |
| `gossip/overload_test.go`, `load_test.go` | Rule replaced, as [judged before](gossip.md). Repeats are counted at the application, and none is allowed. The test of many seeds, which has the 90% and the open bug's expected failure, runs only with `-runs`, and CI does not pass that |
| `test/docs_test.go` | As strict. It skips only other projects' pages, in `typescript/node_modules` |
| `typescript/test` | New and sound. They run on the packed tarball, try both sides of the limits on age, and judge a real daemon's votes by the true date. The client refuses streams that state no times, where the Go client serves them |

Since this reading, `luck.wantServed` holds every half-served window to 15%, and `TestAFreezeEarlyInAProof…` demands that the node serves again.

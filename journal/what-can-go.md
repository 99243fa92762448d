# What can still go

## The problem

The product was to end 1,700 lines under 0.8.2, and stood 1,722 over it. We hoped that much of the difference was dead, written twice, or kept for releases before 0.8. **That guess was wrong: all three came to under 100 lines.** The rest can only come from mechanisms that do something for somebody. This file ranks them, and [ends with what became of each](#what-was-then-done).

## What was dead

A program type-checked the main module, `libp2p`, `geth`, `bench` and both examples, with their tests. For each name of the product it listed who reads and who writes it. Of 355 names that the product does not read or does not set, nearly all are public, implement an interface, or are fields of a map's key or of a kernel's struct. Every counter is shown, since the metrics walk the counters' structs. A search for runs of five equal lines found only imports and boilerplate.

| Found | Outcome |
|---|---|
| The saved memory was read by two functions, and tests used only the second | One |
| A second estimator for comparing censuses, for those of 0.7 | Gone. A census of a node that learns the network anew now makes a comparison unsure |
| `Exchange.Ping` and `EncodeEvent`, which only tests called; `Kept` beside `Snapshot`; three copies of a signal or a sleep | Gone |
| `internal/scripted`, a helper of tests | Moved to `test`. That is 29 lines of the count, and no gain |
| `memnet` (145 lines), `Replay` and `Turns` (58), `knownbug` (21), `asmap.Routes` (64) | Left. They serve the test kit, tests and a benchmark. Moving them would make nothing simpler |
| `netfile`'s rules for files that 0.6 and 0.7 have stored, and the retired keys | Left, since stored state must open |
| About 130 lines for 0.8: `client/unstated.go`, `checkServing`, `Warns`, `Unmet`, the text of a stale revision | They can go in the release after the next |

## What could go

Lines are counted from the files and functions that would go, plus an estimate of their hooks, less an estimate of the new rule. They may be a quarter out. "Off" means that the mechanism was switched off in ce724371 **with nothing in its place**, and that the tests of its own files were run once. So it shows what the mechanism buys, and not what the new rule would give. No new rule below had been built when this was written. `journal/finds/switches.patch` at eae55c50 has the switches.

### First: small losses, and no bearing on fairness

| | Mechanism, and where | Lines | It serves | Rule in its place | Users lose | Off | What would settle it |
|---|---|---|---|---|---|---|---|
| 1 | Fetching past changes of keys, and whole copies: `netfile/past.go`, `spread/past.go`, `short` and `past` in `chain.go` | 185 | A node that was off during a change of keys, after all its peers have started afresh from later files | A node passes on the chain that it has. One that can't follow says `fileApart`, and its operator installs the newest file. Stored `past` entries stay on the shelf | That node keeps replaced keys and its old floor until then | 2 tests of 23 fail, both its own | `test/files` whole; 0.9.0's state opens. Keep writing `keys:` in the kept line |
| 2 | Detours: `presence/detour.go`, its hooks in `visits.go` | 140 | Under 4,096 prefixes, a node that moves within a home, or shares its port with a neighbour | The advice that `status` has already: another port, and restart the router | Older peers don't sample it until then | 2 of 81, both its own | `TestRouters` on daemons. Two open bugs become one known issue |
| 3 | Deserted providers: `learn/deserted.go`, `living` in `renew.go` | 130 | A capped provider gets its weight back soon after a crowd has left it | Draws forget the dead, and a halted node starts afresh, as now | Its living count for less, for minutes | 2 of 8: they count for 84 to 93% after 1.5 to 4 minutes | **Must not lower the census's advice:** `crowds_census_test.go`, and `exodus` under a map. Three open bugs merge |
| 4 | The roll call of a voter's router: `view/router.go`, `SmallRouter`, `Before`, `FallenTo` | 115 | A voter whose usual traffic fills its router goes on standby by itself | The operator sets `standby`, or the router's timeout, as `status` advises a home that refuses | Such a home refuses until then | 2 of 4, both its own | `router_table_test.go` with a voter: how long it refuses behind 4,096 entries |
| 5 | Understudies: `view/understudy.go`, `plan` and `award` | 105 | A voter beside four hosts on standby is sampled | A host that answers on standby in a full prefix loses its place, so that any caller can take it | Quick fakes may win that race | 1 of 11: one node of 16 samples the voter | `standby_fakes_test.go`. **If the new rule fails it, keep this:** it is the promise that every node is sampled |
| 6 | Undoing a change on the disk: `store/confirm.go`, `slot.go` | 90 | "After an error nothing has changed", for `publish` and `reset-reach` | Save, then apply. An error says that the change may have been saved, and that the command can be repeated | That sentence, on a failing disk | Not run | `confirm_test.go` and `crash_test.go` with the weaker words. A refused file must never be saved |
| 7 | Each client's share of the ration: `poll/payers.go`, `forgive`, `catchUp` | 90 | On an overloaded node a greedy client costs a modest one nothing | One bucket for the node | A modest client of an overloaded node got 25 polls of 60 | 1 of 9 | `test/overload`, and a full core of voters |
| 8 | A newcomer's guess of what it has yet to hear of: `learn/unheard.go`, `whileYoung` | 85 | A young node's census is not firm and low | A count is not firm while it is 3% under the size that peers state, or for 10 minutes if none does | A wait, among peers of 0.8 | None of 26 in `census` | `unheard_test.go` rewritten; the runbook's launch. Attackers must not be able to keep a halted network unsure |
| 9 | Several pollers on one daemon: `poller/holders.go`, `handlers.go` | 85 | Two pollers overlap, as in a handover | A second poller for a host and protocol is an error | That overlap. An upgrade step | Not run | `two_pollers_test.go`, and the example chain |
| 10 | A network file that is made up from flags: `cmd/peersample/networkfile.go`, and 19 flags | 65 | `--publishers`, `--serial`, `--next-date` and the like | Those keys come only from a file | Documented flags. An upgrade step | Not run | `settings_test.go`; the lab's and the audit's command lines |
| 11 | A kept turn for a far caller's change: `server/change.go` | 45 | A far caller is not overtaken for ever by a near one | It calls again | Only two programs that fight over one switch | Not run | `server`'s tests of revisions |
| 12 | Reused answers among up to 128 prefixes: `tenureOf`, `worth`, `recentAnswer` | 35 | Few challenges for nameless callers | Every draw asks. `answeredSince` must stay: without it a network of nine stopped | 125 challenges a second, for under 35 | 2 of 37 | The cost of a sample at 24 prefixes |
| 13 | The share of peers that attest, in `presence/trial.go` | 10 | Visits among peers before 0.8 | Always demand the receipt | Nothing | 1 of 81, of an upgrade from those | The second implementation must send one |
| | **Together** | **1,180** | | | | | |

### Second: a real loss, or a new rule that must be designed

| | Mechanism, and where | Lines | It serves | Rule in its place | Users lose | Off | What would settle it |
|---|---|---|---|---|---|---|---|
| 14 | Hearings, and drawing sounded prefixes: `view/choke.go`, `sounded.go`, `reach/choke.go` | 345 | A home whose router fills under the floor serves again when the floor is met | No diagnosis. A node behind a NAT that stops within a minute of being pressed keeps to its floor for 30 s, and four times as long at each repeat. Or the operator states the router's entries | A real cut also costs such a home that wait | 3 of 8. Homes serve 35 to 52% of requests, where 53 to 79% are demanded. Without `sounded.go` alone, 69% for 75 to 79% | `choke_test.go`, `deep-loss` and `nat` with the new rule. [An earlier rule like it](full-routers.md) served 45% behind one router where hearings served 86% |
| 15 | The statistics of comparing censuses: `census/known.go`, most of `compare.go` | 250 | Telling a loss from a split | A census lists 400 random hosts that have just answered, and the node at which a floor is published challenges them. That is a count, not an estimate | Comparing without a daemon. It needs a new call, with a ration | Not run | `compare_test.go`, `lab_loss_test.go`. **A split taken for a loss lowers the floor,** so it needs a second reader |
| 16 | Knocks: `presence/knocks.go`, `driver/knock.go`, the shares in `trial.go`, `learn.Knocked` | 235 | Under 4,096 prefixes a closed home is not announced, and `status` says so | Every node says `OnePort`, and homes are announced untested, as on a custom transport now. Needs 2 | Closed homes waste draws and may count for the floor. Seeds that are balancers need another cure | 2 of 27 | `nat` at 500 and 2,000 nodes: the worst share, and a census with closed homes |
| 17 | Marks of great crowds: `learn/crowds.go`, `view/marks.go`, kinds of entry in `sift.go` and `contest.go` | 205 | Each host of a prefix with hundreds is sampled in 2 minutes | Contests alone. Marks from 0.8.2 count as repeats | The rarest hosts wait longer | None of 4, since those test only the reading of marks. See `crowd` below | `crowd` with 2,500 in one prefix among 10,000 nodes. It is a promise, and [it broke before marks](great-crowds.md) |
| 18 | One fetch at a time: `gossip/fetches.go`, `request` and `apart` | 180 | Blocks over a thin link | Plain gossipsub, with its own options documented | On 1 Mbit/s, [blocks took over 30 s](gossip-fetches.md), where they now take under 1 | Not run | That file's loads, with a lower `MaxIHaveLength` |
| 19 | Shares of the places that abandoned polls hold: `poll/abandoned.go`, `host/process` | 115 | Hasty clients leave a voter its polls | A poll keeps its places for a round trip. The server's room `polled` already shares them among processes, and would do so for as long | Clients of one process are not kept apart | 9 of 17 | `test/overload/shares_test.go`, through a daemon |
| 20 | The signs that a crowd has left: the trends of `view/hidden.go`, `uncover`, `RenewAgain` | 100 | A renewal begins within seconds | Renew when the count is a tenth under the usual size, once in 2 minutes | A crowd that thins prefixes but empties few goes unseen | Not run. Without any renewal 18% stay hidden | `hidden_test.go`, `relearn_again_test.go` |
| 21 | Three bounds on hidden prefixes: `silentInCaps`, `silentByLoss`, `justSilent` | 90 | A halted node's advice is not too low | Hidden is the hour's highest less the count, until the node has started afresh | Minutes more before a halt can be ended | Not run | The table of [hidden-prefixes.md](hidden-prefixes.md) |
| | **Together** | **1,520** | | | | | |

### Third: each reverses a decision that was made with figures

| | Mechanism | Lines | Rule in its place | What it cost when it was tried |
|---|---|---|---|---|
| 22 | The uplink's trials: `capacity.go`, `trial.go`, half of `uplink.go` and `gauge.go`, a third of `courtesy.go` | 580 | Only the stated rate. Unset, queries beyond their quotas share 45 kB/s, and `status` advises the setting | [A thin link gives no votes and refuses samples](stated-uplink.md) until it is set. A stated rate does better than the trials, and ends four open bugs |
| 23 | The census's page and plots | 270 | `--json`, and the dashboard | A documented flag, and a volunteer's page |
| 24 | Announced changes of unit: `netfile/announce.go`, `Next` and `hasTurned` | 245 | Everyone installs the new file within a day that is agreed | [Nodes refuse until they have it](one-unit.md). Files with `next-` keys must still open |
| 25 | Guessed ports: `presence/visits.go`, `guess` | 200 | `advertise`, or port mapping | 14 tests. A forwarded home whose router rewrites ports is not sampled by default |
| 26 | Watching what an unpaced reader has read: `server/lag.go`, `unread_linux.go` | 160 | Flow control alone | A slow reader gets old votes, which is a wrong answer |
| 27 | JSON written by hand | 140 | `protojson` | Ten times the CPU of a large call |
| 28 | The guess of a batch's size | 105 | The caller states it | [Any default breaks one kind of program](cheaper-loop.md#without-the-guess-of-a-batchs-size) |

### Many at once

Numbers 1 to 5, 7, 8, 12 to 14 and 17 were all off in the simulator, on one seed (7801). Every promise held in all four runs.

| | `crowd`, 1,000 nodes: on | Off | `tessellate`, 500 nodes: on | Off |
|---|---|---|---|---|
| Hostile share at the worst node | 11.5% | 11.4% | 11.4% | 11.5% |
| Longest wait to be sampled | 37 s | 47 s | 18 s | 18 s |
| Slowest start | 39.7 s | 40.2 s | 41.8 s | 41.4 s |

That shows only that the usual scenarios don't need them. These runs are small, and have no map, full router or changed keys. Marks matter most at larger sizes.

## What earns its place

| Off | Outcome |
|---|---|
| Kin, so that a caller's users share seats | A stream that is reopened meets 271 peers in 20 rounds, for 332 |
| Claims for missed rounds | 6 tests of 10 fail, and some seats come again early and unmarked |
| The canvass | A network of homes never starts |

`silent.go` keeps a node's pings from third parties, and `lateness.go` is the only sign of a full core that peers can't fake. Warming saves the simulator about a seventh. Its gain in a daemon has never been measured.

## Verdict

The first two lists come to about 2,700 lines, and about 3,280 are wanted. **So the target can't be met without reversing one large decision,** even if every new rule works and nothing is added meanwhile. The uplink's trials are the one to reverse: no other cut is as large, its replacement is already shipped, and an operator knows the fact that it guesses. Its price is a default that fails on links too thin for their votes.

## What was then done

The product is the Go files of the root, `client`, `server`, `cmd/peersample`, `internal` and `libp2p`, without tests. Comments and blank lines count:

    git ls-files ':(glob)*.go' client server cmd/peersample internal libp2p | grep '\.go$' | grep -v _test.go | xargs cat | wc -l

| | Lines |
|---|---|
| 0.8.2 (9d205b9b) | 48,734 |
| 0.9.1 (eae55c50) | 50,167 |
| 0.9.2 | 50,452 |
| The target | 47,000 |

**The target was missed.** The cuts below are real, but the same releases added more than they took away. What is left keeps a promise, is documented, or beat the simpler rule when that was built.

| | Mechanism | Verdict | Commit, and the reason or cost |
|---|---|---|---|
| 1 | Past changes of keys | Not built | Every simpler rule lets a late node trust a replaced key, or halts it |
| 2 | Detours | Done | 6f6d926f, 112 lines. A moved home must restart its router |
| 3 | Deserted providers | Done | 3c349dd6. [Their living count for 83 to 95%](crowds-that-leave.md) for up to 45 minutes |
| 4 | A router's roll call | Done | 65ae232c, 104 lines. The operator must act on `status` |
| 5 | Understudies | Built, and kept out | No commit is on record. 2 of 16 nodes sampled the voter |
| 6 | Undoing on the disk | Done | b1a7ede6, 62 lines |
| 7 | Each client's share of the ration | Built, and kept out | 52acd273, undone by b82f3a21. It saved 65 lines, and cost a tenth of the polls |
| 8 | A newcomer's guess | Done | 3c349dd6 and f8e0171a, at no cost |
| 9 | Several pollers | Not built | The manual promises it |
| 10 | The file from flags | Not built | Daemons with one file for all settings would not start |
| 11 | A far caller's turn | Done | 7d62364a, 46 lines |
| 12 | Reused answers | Not built | 35 lines spare nameless callers 90 challenges a second |
| 13 | The share that attests | Done | 33e4c064, 7 lines |
| 14 | Hearings | Done, but for drawing sounded prefixes | 70f98fa3. Homes do as well or better |
| 15 | Comparing censuses | Not built | Half would come back as a call |
| 16 | Knocks | Only switched off | No closed home of a small network could be told so |
| 17 | Marks | Not built | Both [earlier runs without them](great-crowds.md) starved a node |
| 18 | One fetch at a time | Built, and kept out | b4d174be, undone by 92817116. Blocks reach a thin link after 18 s, for 0.3 |
| 19 | Shares of abandoned places | Done | ce1b4757, 91 lines. [A voter withstands 80 hasty processes](cheaper-votes.md#two-cuts), for 300. [Two counts are left](layout.md#logic-that-stood-twice), of different things |
| 20 | Signs that a crowd has left | Done, by another rule | 3c349dd6. [A crowd must empty 5% of the prefixes to show](crowds-that-leave.md), for 3% |
| 21 | Bounds on hidden prefixes | Not built | [The simple rule advises too low a floor](crowds-that-leave.md#the-census) on a lossy link |
| 22 | The uplink's trials | Built, and kept out | 53374763, a meter that goes by delay. It saved 320 lines, and failed 15 cases, for 4. With only a stated rate, a thin link fails by default |
| 23 | The census's page | Not built | A documented flag would go |
| 24 | Announced changes of unit | Not built | Nodes would refuse until they have the new file |
| 25 | Guessed ports | Not built | Some forwarded homes would not be sampled by default |
| 26 | Watching an unpaced reader | Not built | A slow reader would get old votes |
| 27 | JSON by hand | Not built | Ten times the CPU of a large call |
| 28 | The guess of a batch's size | Built, and kept out | Only in the tests' model. [Each of three rules](cheaper-loop.md#without-the-guess-of-a-batchs-size) cost some program over 80% of its votes |

The details are under the number of the row.

### 2. Detours: gone

In a network of under 4,096 prefixes a router's old flows can send every peer to the machine that a node has left, or to a neighbour that sent from its port first. The node then announced the port that its packets left by. **Now `status` says to restart the router,** and the manual's steps for a move end with that.

| Moved among 20 daemons, by the earlier testers | Sampled after |
|---|---|
| With a detour | 44 s, and only by peers that it had called |
| With the router's flows flushed | 14 s |
| With neither, which is what an operator who ignores the advice now gets | Never, in 8 minutes |

The detour never covered a home that starts among a third of newcomers, or a router that gives each peer another port. Those two open bugs needed the same restart, and are now this one limit. Three fixes for them had failed, since each let a few liars choose a port: 375dee42, 918921db and 3042136d.

The cut showed a gap in the advice. One newcomer that got in at an advertised or mapped port kept the trial `pending` for good, in 24 of the model's 56 cases, so `status` would have said that all is well. A port to which most peers don't come is now unconfirmed, and all 56 are told within 5 minutes (`TestANodeThatMovesWithinItsHomeSaysSoAndIsSampledOnceTheRouterHasRestarted`). Real daemons showed a second: with port mapping, `status` blamed only the firewall. It now names the restart too. With the flows flushed, the moved daemon was sampled after 7.5 s.

### 13. The share of peers that attest: gone

A visit now always needs its receipt, which 0.8.2 and all later releases give. Nodes still set the flag, since 0.8.2 and 0.9.0 read it.

### 4. The roll call of a router: gone

A voter at home that fell short called 64 earlier winners, and went on standby for an hour to a day if they answered while its draws did not. That guessed the size of its router's table. **Now `status` names the router's rule, and standby for whoever can't set it.**

| Behind 4,096 entries, by [the earlier runs on daemons](bugs/open/k55-small-router.md) | Rounds served | Its votes |
|---|---|---|
| Without the roll call, if the operator does nothing | 68% | Given while the table has room |
| With it, or on `standby` | All, after a halt of 27 to 45 s | Hardly asked for |
| A voter that is alone in its prefix, either way | Under a fifth | |
| With the router's rule | All | All |

So an operator who ignores `status` loses a third of the rounds. But the roll call never cured the first halt or a lone voter, it took the node's votes from the network unasked, and it filled the table again each time that it lapsed. Such a home needed the rule either way.

### 6. Undoing a change on the disk: gone

`publish` and `reset-reach` wrote the old contents beside the new, so that one rename could undo a change whose last sync was late. **Now they check, save and apply, and after an error an ordinary save puts the old state back.** The error says that a restart may yet bring the change, as it did before whenever the undoing failed.

| | Before | Now |
|---|---|---|
| A change that was confirmed | On the disk | The same |
| A file that the node refuses | Never written | The same |
| One that a peer's file outruns while it is saved | Renamed back before the error | Written over before the error |
| The disk takes over 4 s | Not in force. Undone at once, unless a rename stalls | Not in force. Undone when the disk has finished, and has made one more save |
| A rename stalls for a minute | The verdict waits for it | The verdict comes after 4 s |

What is lost is a window: a node that is killed after its slow disk has finished the first write, and before the second, starts with a file that its publisher signed and gave it, but was told had failed. The other way round, to apply and then save, would have taken 30 lines fewer still. But then [the whole network takes a file whose publication has failed](bugs/closed/publish-slow-disk.md).

### 7. Each client's share of the ration: kept

An overloaded node keeps an account for each caller, a table of when each has first and last asked, and a rule that forgives debts. We tried one bucket, which a caller may overdraw the further, the longer it has had no poll (52acd273). It saved 65 lines, and lost.

| Rule, in the farm of `overload_test.go` | A modest client's polls beside a greedy one, of 60 | Good polls a second at 2 and 4 times the limit |
|---|---|---|
| One bucket alone | 25 | Not run |
| The bucket counted in time, with an overdraft of half the wait | 41 | 18 and 20 |
| The same, with 60 queries for each second of the wait | 35 | 16 and 19 |
| The bucket counted in queries: 50, and 80 more for each second of the wait | 60 | 29 and 31 |

A debt that is counted in time does not shrink when the ration rises again, so the node idled after each cut. The last rule's depth trades polls for fairness. With 12 slow hosts, at twice the limit:

| Depth | Good polls a second | Attackers' share of the votes (the test allows 12.34%) |
|---|---|---|
| The old accounts, 60 each | 59 | 12.3% |
| 60 | 57 | 12.5% |
| 50 | 53 | 12.0% |
| 20 | 45 | 11.8% |

So callers with CPU to spare would make a tenth fewer polls among overloaded peers. And with the overdraft ending at a wait of 1 s, one of two schedules of large rounds got none of 40 polls. With 2 s they shared, but the depths of 40 and 60 each failed the farm by a hair. The accounts do all of it.

### 14. Hearings: gone

Late answers took their place, and homes do [as well or better](one-test.md#full-routers). Drawing sounded prefixes stays, since homes lose ten points without it.

### Kept

| | Why it earns its place |
|---|---|
| 1. Fetching past changes of keys | Once every peer has started afresh from a later file, nobody else holds the change that a late node needs. That node would go on taking files from a replaced key, which may be a thief's, and that is a wrong answer. The one rule that avoids it puts every past change into each file, and a file may have 8 KiB. A node that refuses when peers state a rotation that it can't follow only trades that for a halt. Neither was built |
| 5. Understudies | The simple rule was built: a host that answers on standby in a full prefix loses its place. Quick fakes win the race for that place, and **2 of 16 nodes** sample the voter beside them (`TestQuickFakesThatClaimStandbyKeepNoNeighbourOut`). That breaks the promise that every node is sampled |
| 9. Several pollers on one daemon | The manual has promised since 0.8 that "pollers may share a daemon", and `Options.Protocol` that the newest of a host answers. A program that hands over so would get an error. It was not built |
| 18. One fetch at a time | [Built and measured](gossip-overload.md#a-third-design-no-fetching-of-our-own). A home on 1 Mbit/s gets its blocks after 18 s, for 0.3, a burst loses a sixth, and an overloaded link gains nothing |
| 10. The file that is made up from flags | It also serves a `--config` file that holds the network's keys beside the node's own, which the manual allows. Such daemons would not start after an upgrade, and their users would gain nothing |
| 15. The statistics of comparing censuses | Of its 233 lines, about 120 would come back as a call, its ration, and their client and command. That is an estimate: it was not built. Comparing saved censuses without a daemon, which the runbook does, would end, and so would comparing those of 0.8.2 and 0.9.0 |
| 16. Knocks | Without them an open and a closed home get the same packets in a small network. In the model, among 40 and 300 prefixes, both are announced and stay `pending`, and among 2,000 the closed one does. So no volunteer could be told within 5 minutes that the port is closed. With knocks all six cases are told right, and no closed home is announced |
| 22. The uplink's trials | [A meter that goes by delay](delay-steered-uplink.md) was built. It saved 320 lines, and failed 15 cases on two fresh seeds, where the timed one failed 4 |

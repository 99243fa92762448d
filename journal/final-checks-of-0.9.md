# Final checks of 0.9: old bugs' scripts, stored state and installs

The gate, joins, keys and handshakes had been rebuilt since [the last run of the testers' scripts](record-of-0.9.md#scripts-of-earlier-bugs). A tester who wrote none of the product ran them again. **None showed a wrong answer. Two that passed in 0.8.2 now fail,** since a mechanism was deleted.

## The 98 scripts

Each shows one earlier bug on real daemons. Up to 18 ran at once on two cores, each in a network namespace.

| Commit | Scripts run | Exit 0 |
|---|---|---|
| draft 27 | All 98 | 91, some only when adapted or on a second run |
| draft 4 or draft 23, after the last planned change to the protocol | 47, with all of those on losses and serving but one | 47, one on a second run |
| draft 18, after two more fixes | 7, on pauses, seats and rejoining | 7 |

### The seven that do not pass

| Script | Cause | What it showed |
|---|---|---|
| moved-in-the-home | **The product, and worse than 0.8.2.** [Detours are gone](what-can-go.md#2-detours-gone), to save lines | Not sampled in 180 s. `status` says to restart the router, and the control, which empties the router's table, passes |
| neighbour-advertise | The same | None of 14 peers sampled the node. `status` gives the same advice |
| [k55-small-router](bugs/open/k55-small-router.md) | The product. Open, as in 0.8.2 | 29% of the rounds were served on busy cores, and 66% on quiet ones |
| family-move-halts, ignorer-gets-unmoved-floor, timer-leaps-moved-floor | A replaced rule: "Delete the moves between units" | They wait for the census to advise a move. [A dated change](one-unit.md) has its own tests |
| failed-reload-applies | Outdated | It fails a map's second reading, and there is only one. Its control, which fails the first, passes |

### Those that pass when adapted

Many scripts play peers that spoke as releases before 0.8 did, and that part of the wire is gone. No limit or judgement was changed, but where a row says so.

| Script | What was changed | What it proves now |
|---|---|---|
| All ten on serving; map-spoils-cure, partial-split-called-loss | Played peers sign the leaf of the nonce. Without that no daemon served | The same. [crowd-in-same-prefixes-halts](bugs/open/crowd-in-same-prefixes-halts.md) passed twice, with refusals of 3 and 4 s for its limit of 5. The bug stays open |
| Five on homes that play a crowd | The same, and they seal their queries and votes | The same |
| bursts-under-the-rate-shed, expired-reply-given, roomy-link-held-back, witnesses-mute-voter | Played callers send a TicketQuery | The same |
| busy-voter-cut-off, peers-slow-large-rounds, tenth-slows-polls | Played voters seal their votes | The same. The first had passed with voters that could not reply |
| longer-route-ignores-repeats, silent-round-not-repeated | The played link knows KeptQuery and TaggedReply | The same. **The first had passed without losing any reply.** Now 321 lost replies cost 2 votes, of 8 allowed |
| suspend-repeats-poll-numbers | Its suspend moves the date too, as a real one does. The daemon reads the boot clock only when the date leaps, and the stream fell silent under the old trick | The same |
| rotation-undoes-later-file, old-nodes-refuse-rotation | The old nodes are of 0.8.2, since those of 0.6.0 are no longer verified | The first still shows that a stale draft undoes nothing. Neither proves anything about 0.6.0 |
| filled-up-seats-return, spacing-holds-challenges | [The later recorder](record-of-0.9.md#the-promises-and-what-the-checker-learned) | The same, but see below |
| Six on homes that read `reachability` | As last time: "reachable" is the absence of the warning | That the warning comes and goes rightly. The word itself is gone |
| floodsub-caller, gossip-deaf-after-restart, gossip-mesh-relayed | As last time: they wait for a mesh of six | The same |
| slow-client-unfair, clock-ahead-sticks | As last time: a stated pace, and a person accepts the crowd's leaving | The new rules |

**Not traced:** filled-up-seats-return passes by its own judgement, which is of nameless calls (1 of 5,461, with 2 allowed). But its checker also counted 286 of 538,741 seats that a named caller met again within 20 rounds, without `tooSoon`. Its 150 daemons had one core, and filled it. [Earlier records on full cores](record-of-0.9.md#the-broken-rules) had the same, probably from two draws of one host.

### Those that failed on busy cores

Each first run shared its cores with other scripts and with builds. The second had the same code and limits, and was never quite alone either.

| Script | First run | Second run |
|---|---|---|
| batched-pipes-starve | 16 rounds of 120, and 12 refusals | Beside two light scripts: 120 of 120 |
| blip-delays-for-good | No set-up: 90.7% of the votes came beforehand | Beside one other: 100% throughout |
| greedy-user-stops-others | All four daemons refused together for 15 to 18 s | Beside other scripts, but no large build: no refusal. None on the later code either |
| longer-route-ignores-repeats | 188 of 3,262 votes lost, with 65 ms to spare for a repeat | None lost; and see above |
| peers-slow-large-rounds | No set-up: 3.7 polls a second beforehand | Passed |
| restart-costs-votes, on the later code | No set-up: one vote was missing beforehand | Passed |

## The eight newest scripts

Seven pass: the three on steps of the date, map-has-no-place, seed-behind-a-balancer, socket-folder-replaced, and plain-gossipsub-misses-messages at 30 and 100 messages a second. **cpu-limit-stops-reload has no result.** Its one run lacked the map. It was not repeated, since it makes a control group outside its namespace.

## A stolen core

This is [the script of K52](bugs/closed/k52-stolen-core.md#how-it-showed): 120 nodes on the stolen core, and 80 more with the attackers and clients on a second. Each row is one run.

| Code | Stolen for 3 s | Then for 10 s | Nodes that refused afterwards |
|---|---|---|---|
| 0.8.2 | 85%: a sixth of those seconds' rounds lost | 84%: two thirds lost | 27 said `catching_up`, and 12 `cut_off` |
| draft 4 | 82%: none lost, though some came late | 80%: 7% lost | None |
| draft 4 | 89%, while the launch still filled both cores | 87%, and later 96% | At 87%, 105 said `catching_up`, and 20 s later 13 said `cut_off`. At 96% it was 108 |

In the last run the second core was overloaded too, and nearly all of its 80 nodes refused. So it does not tell a theft from a slow network. It does show that hosts with no room can take a minute to recover.

## Stored state

Twelve real daemons of each commit ran for 150 s or more, and those of draft 27 then opened their disks. The store's code has not changed since.

| Written by | Memory | What all twelve kept |
|---|---|---|
| a150881; db8106c, b3da1c1, b4fec10; 32f5efc; af14a98; dc743fb; b8c71f67; 7c7215ff | 1; 2; 3; 4; 5; 6; 7 | The ID, the usual size and 11 remembered prefixes |
| 9d205b9b, 7b3a4410, eae55c50 | 7, 8, 9 | Those, the floor, and the merged file after a change of keys, byte for byte. All served again, though their only seed had gone |

Tests already had a fixture of each format of the key, the memory and the network's files, and of the chain's first two stores. These were missing, and each is now written by its own commit's code:

- The state and the publishers' folder of 0.8.2, 0.9.0 and 0.9.1, with a change of keys under way: `TestWhatReleasesSince08StoredOpensWholeAndTheirChangeOfKeysCanBeFinished`. All such fixtures are now also held to their remembered prefixes and size.
- The chain's stores with certificates (b8c71f67) and with `executed` (7c7215ff): `TestStoresWithCertificatesGoOnWhereTheyStopped`.

## journal/finds

All 14 files went, and eae55c50 has them. None needed a new test.

| File | Why it could go |
|---|---|
| knockless-peers.py | `TestAForwardedPortIsSampledThoughNoKnockComes` |
| stolen-core.py | `TestATheftOfTheCoreIsNotTakenForACut` |
| true-statements.py | `TestOnlyACallerThatIsNoContactIsShownAsAStranger`, `TestARestartedClosedHomeFailsItsTrialWithinFiveMinutes`, and the test of the status's text |
| just-keeps-up.patch | `TestAnApplicationThatCanJustKeepUpGetsTheBatchesForIt` |
| probe-among-leavers.py, old-word.py | The probe and its verdict are gone |
| The eight other patches | They adapt scripts that are not in this repository, or switch mechanisms off in old code |

## Installs

These ran in a fresh clone of 92980651.

| What | Result |
|---|---|
| The README's quick start | Ready after 12 s, 20 peers, and `agreed "blue"` |
| `peersample-lab run demo`, on two cores | No promise broke. Attackers with 10.4% got 10.5% |
| `.ci/install`, and `go install` of the command at `main` from a local copy | Both work |
| `packaging/build.sh` and `packaging/check.sh` | Both pass |
| The package, by the volunteers' page, in a throwaway copy of the root | `apt install`, `check`, `status --wait` and `reload` work. A member of the group gets samples, and a stranger is refused. After a purge and the page's move by `tar`, the node has its ID and serves |

**No systemd ran.** `systemctl enable --now` made its link and could start nothing, so the unit's command was run by hand as the package's user, without the unit's sandbox. The README's `go test` and `.ci/run` were left to the release's own run.

## Second reading of the new layout

The move (draft 5) keeps all 2,443 tests, benchmarks, fuzzers and examples, and changes only names and paths in them. So do the renamings (draft 35, draft 20, draft 37), and the test of layers is stricter (draft 34). `.ci/run` had kept three old paths: one step would have failed, one would have lost the root's tests, and the tests of real daemons would have run among the heavy ones. That is mended.

# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here belong to the commits that they name;
today's are in [docs/results.md](../docs/results.md).

[bugs/](bugs) has a file for each bug since b4fec10: how it showed, its cause, the fix and what that cost. Where one differs from an entry below, it has the later word.

Entries count the releases: the first is 0.1.0, and the sixth (dc743fb) is 0.6.0. [The changelog](../CHANGELOG.md) has their commits.

A numbered *draft* is a state of the code whose commit was not kept, and the numbers are in no order. Nearly all lie between 0.9.1 and 9d298d6d, which has their sum.

The main job first worked end to end at `1accaed68e66`, tagged `first-working`. Speed is measured against it.

## The protocol

| File | Decision |
|---|---|
| [starting-design.md](starting-design.md) | What was decided before any code, from a coarse model |
| [one-rule.md](one-rule.md) | When a node serves: one rule, and a floor that the network ships. floor-margin.md supersedes its two thirds and its thresholds |
| [floor-margin.md](floor-margin.md) | Why the floor is four fifths, and a gate that fits in that margin. one-proof.md supersedes its surveys and its sweep |
| [draws-by-need.md](draws-by-need.md) | Serving under the floor, down to 73%, by more independent samples |
| [need-at-full-size.md](need-at-full-size.md) | Why 50,000 nodes halted in a loss of 26%; full routers; starts in a loss |
| [full-routers.md](full-routers.md) | Telling a full router from a cut, by the peers that have just answered |
| [gate-by-draws.md](gate-by-draws.md) | A gate in which callers have no say |
| [margin-in-a-loss.md](margin-in-a-loss.md) | Why the worst of 50,000 nodes drew 14.7%; the worst depth; why some survivors stop |
| [one-proof.md](one-proof.md) | One proof, whose draws are the first view |
| [fewer-challenges.md](fewer-challenges.md) | Fewer challenges, and what could not be saved |
| [floor-verdict.md](floor-verdict.md) | One verdict on whether a floor suits the network |
| [confirmed-floor.md](confirmed-floor.md) | A dated confirmation of the floor, and sizes with dates. It supersedes `shrunk-at` |
| [signed-file.md](signed-file.md) | A network's file that reaches every node by itself |
| [timers-key.md](timers-key.md) | A timer's key can do only the timer's job |
| [judging-files.md](judging-files.md) | A file is judged by what it will do, now and on its date |
| [one-decision.md](one-decision.md) | One function decides what is in force. It supersedes the ties and the limit on serials in signed-file.md |
| [key-succession.md](key-succession.md) | Numbered lists of keys, drafts that can be abandoned, and offers with proof |
| [one-learning-rule.md](one-learning-rule.md) | Learning by one rule |
| [slack-in-starts.md](slack-in-starts.md) | Where the slowest starts lost their seconds, and the least that a start can take. It amends sectors.md and one-proof.md |
| [sectors.md](sectors.md) | Learning by sectors, and taking a good disk whole. It supersedes the pacing and the disk in one-learning-rule.md, and the long lists in whole-memories.md |
| [polls.md](polls.md) | Signed votes over the sampler's own port |
| [sealed-votes.md](sealed-votes.md) | A key for each seating in place of a signature for each vote, and which handshake agrees it |
| [standby.md](standby.md) | One rule for nodes that can't vote. It supersedes leaving the samples in polls.md |
| [declared-voting.md](declared-voting.md) | The network's file says whether it votes, and hosts on standby yield their places. It supersedes the inference in standby.md |
| [poll-overload.md](poll-overload.md) | Shedding queries at one door |
| [full-core.md](full-core.md) | Fewer polls at their source while nodes are short of CPU. It supersedes the withheld budget in gathering.md and quotas-by-pace.md |
| [bursts.md](bursts.md) | Why many daemons on few cores broke while half idle |
| [capacity.md](capacity.md) | The most daemons that 32 cores carry, and why voters at four polls a second gained nothing |
| [limits-of-a-core.md](limits-of-a-core.md) | Why a launch of voters got dearer, what skipping polls frees, why only calls break among samplers, and what is left of a theft |
| [slow-hosts.md](slow-hosts.md) | Why daemons on a slow host took turns to stop, and the six rules against it |
| [quotas-by-pace.md](quotas-by-pace.md) | Quotas that follow the pace, and even shares of what is left |
| [unseen-rounds.md](unseen-rounds.md) | Taking back the rounds of polls that nobody saw |
| [quorums.md](quorums.md) | Polls that end at the deciding vote, timed with AvalancheGo's Snowman |
| [gathering.md](gathering.md) | One loop for the sampler and its polls. It supersedes "Waking" in polls.md and voting.md |
| [silent-attackers.md](silent-attackers.md) | What attackers who go silent do when they hold over a third |
| [dealing.md](dealing.md) | Independent rounds from 20 draws a second |
| [dealing-by-demand.md](dealing-by-demand.md) | One way of dealing, with draws that follow demand. It supersedes the turns in dealing.md |
| [dealing-margins.md](dealing-margins.md) | Margins for repeats and misses, a hasty caller's first rounds, and reused answers in small networks |
| [contests.md](contests.md) | Evenness inside a prefix, without begging. sharing-a-prefix.md supersedes its second half |
| [sharing-a-prefix.md](sharing-a-prefix.md) | Sharing a crowded prefix both ways, and dealing by prefix alone |
| [full-contests.md](full-contests.md) | Kept marks, punctual winners and turns at a great crowd's draws |
| [great-crowds.md](great-crowds.md) | Why two fifths of a crowd's samples were wasted, and marking its callers in lists |
| [silent-news.md](silent-news.md) | Why nodes near their floor refused at full size, and a wrong diagnosis. sectors.md supersedes its fix |
| [whole-memories.md](whole-memories.md) | What memories lacked at full size, how fast a find should travel, and getting the neighbours of fakes known |
| [stated-reach.md](stated-reach.md) | An estimate of the reach that is true just after a cut, and among clones |
| [resting.md](resting.md) | Longer steps for a node that serves, and rounds in bunches |
| [large-rounds.md](large-rounds.md) | Making calls for 1,000 peers cheap |
| [pull-flood.md](pull-flood.md) | What a flood of pulls may buy. Partly superseded by one-learning-rule.md |
| [slots.md](slots.md) | Tenures that speed can't buy; draws a second. dealing.md supersedes its number of slots, their tenure and how they are dealt |
| [admitting-tips.md](admitting-tips.md) | Which hearsay enters the memory. Partly superseded by one-learning-rule.md |
| [overload.md](overload.md) | Replies that a flood can't displace |
| [one-door.md](one-door.md) | Every packet passes the exchange |
| [reachability.md](reachability.md) | Learning the address, and telling NAT from a forwarded port. Partly superseded by proposed-addresses.md |
| [proposed-addresses.md](proposed-addresses.md) | An address is proposed, confirmed by peers, and tested again |
| [named-targets.md](named-targets.md) | A stranger counts only for the address that it names |
| [router-tables.md](router-tables.md) | What a home router's full table does, and its cure |
| [one-family.md](one-family.md) | Counting one address family, so that no floor halts IPv4 |
| [ipv6-length.md](ipv6-length.md) | Why IPv6 counts by /28 |
| [as-cap.md](as-cap.md) | Capping an AS instead of counting it once |
| [as-quota.md](as-quota.md) | A quota for each AS after a plain draw, in place of its buckets |
| [census.md](census.md) | What the census counts, and when it signals. Partly superseded by census-in-a-loss.md |
| [census-in-a-loss.md](census-in-a-loss.md) | A census that stays true in a loss, and tells one from a split |
| [one-size.md](one-size.md) | A node goes by the largest size that it or a third of its peers have seen, which only a word lowers. It supersedes confirmed-floor.md |
| [one-unit.md](one-unit.md) | One unit at a time, changed on an announced date, and the cap on an AS as a number. It supersedes the moves of one-family.md, and the cap of as-quota.md |
| [last-signature.md](last-signature.md) | Only `publish` completes a draft, and rival changes of keys converge. It supersedes `--abandon` and the unnumbered changes of key-succession.md |
| [stated-pace.md](stated-pace.md) | A request states its pace, and no caller is judged |
| [seats-have-no-owner.md](seats-have-no-owner.md) | Any user may be dealt any seat, and only one caller's users are kept apart |
| [open-rounds.md](open-rounds.md) | A round that may yet be dropped gives no rest; the early seats traced |
| [peers-clocks.md](peers-clocks.md) | Peers tell a node that it was frozen; where an Answer's facts go |
| [silent-rounds.md](silent-rounds.md) | A mostly silent round is asked again, once |
| [status-says-what-it-saw.md](status-says-what-it-saw.md) | `status` gives facts and no verdict; the probe and the summons go |
| [laps.md](laps.md) | Under the floor a node draws each prefix once a lap. It bears 28%, and traders gain |
| [proof-near-the-line.md](proof-near-the-line.md) | A start under the floor takes a short proof, and a node that stops near its line owes the answers that it has lacked |
| [one-budget.md](one-budget.md) | One budget in packets pays for all soundings |
| [traders.md](traders.md) | Fourteen orders of drawing against attackers who trade prefixes. None bears 28% among 12,000 and keeps the margin |
| [unseen-freezes.md](unseen-freezes.md) | Freezes on slow links, and a first attempt at slack |
| [ages.md](ages.md) | A standing margin in every age, slewed clocks, and what both cost |
| [last-wrong-answers.md](last-wrong-answers.md) | A late query, seats that only seemed early, polls after a step, and one lost packet |
| [independent-draws.md](independent-draws.md) | Laps are gone, and the line is where every caller has its margin. A network bears 24% for 28%. It supersedes laps.md |
| [recent-evidence.md](recent-evidence.md) | A node serves only while tries of the last 17 s rule out a deep cut |
| [size-without-creep.md](size-without-creep.md) | A size is the mean of the counts since the last change |
| [one-test.md](one-test.md) | The gate tests its tries against the promised depths. It replaces the hearings and three tests of a stop, and amends one-budget.md, proof-near-the-line.md and full-routers.md |
| [quick-starts.md](quick-starts.md) | A first view in two seconds, and what a late answer may count for |
| [quick-joins.md](quick-joins.md) | Learning a running network in five round trips |
| [waiting-for-keepers.md](waiting-for-keepers.md) | A launch takes three lists of each sector, since keepers say when theirs is still. It amends reading-twice.md |
| [young-networks.md](young-networks.md) | A sprint before any peer states a size, and what keeps it fair |
| [price-of-a-start.md](price-of-a-start.md) | Draws that can't count, saves that change nothing, and the start of a process |
| [reading-twice.md](reading-twice.md) | One rule for learning, which also ends the bias of a first view; where a start's time goes |
| [crowds-that-leave.md](crowds-that-leave.md) | Two rules in place of the signs that a crowd has left, and what was not cut |
| [cheap-heals.md](cheap-heals.md) | A cut passed for a crowd that had left, which made a heal dear. A renewal now needs hosts that the dead are shown to hide |
| [halts-keep-the-memory.md](halts-keep-the-memory.md) | A halt does not shrink the memory; why three ways to shed the dead stay |
| [balanced-seeds.md](balanced-seeds.md) | A seed that is the nodes' own balancer |
| [kept-keys.md](kept-keys.md) | A secret for each remembered host, short handshakes, and the end of wire forms before 0.8 |
| [kept-keys-review.md](kept-keys-review.md) | A second reading of kept keys, trap by trap, and what was tried on daemons |
| [hash-chains.md](hash-chains.md) | Samplers prove later handshakes by hash chains, and agree no keys; what else was tried against a flooded sample's cost |
| [needless-packets.md](needless-packets.md) | Every packet of a steady node by reason. Keepers' and the uplink's pings were thinned, and pulls were not |
| [queue-or-split.md](queue-or-split.md) | The gauge tells a queue from a split, with records of real daemons |
| [reordered-links.md](reordered-links.md) | An attempt at one rule for thin links that reorder, which failed |
| [rarest-hosts.md](rarest-hosts.md) | Why a small crowd's rarest hosts had lost a tenth of their samples |
| [stated-uplink.md](stated-uplink.md) | The operator can state the uplink's rate, and the slow trials go |
| [delay-steered-uplink.md](delay-steered-uplink.md) | A meter after LEDBAT, which works on links that reorder, and why the timed one stays |

## The library and the daemon

| File | Decision |
|---|---|
| [library.md](library.md) | The root package, look-ahead, seeds' names and address families |
| [one-node.md](one-node.md) | One Node, and folders that show the design |
| [example-chain.md](example-chain.md) | A chain as the example. finality.md supersedes its decision rule |
| [finality.md](finality.md) | The chain's blocks are final only with a certificate from named signers |
| [plain-api.md](plain-api.md) | A plain API. rooms.md supersedes how its clients are bounded |
| [pipes.md](pipes.md) | Calls without HTTP around them |
| [rooms.md](rooms.md) | Bounding trusted clients |
| [even-shares.md](even-shares.md) | Sharing the places of polls without ranking their callers |
| [revisions.md](revisions.md) | Ordering changes by revision |
| [api-callers.md](api-callers.md) | Telling the API's callers apart, so that each one's rounds are independent |
| [stated-users.md](stated-users.md) | A user is stated, and a miss is only counted. It supersedes the callers in api-callers.md, and unseen-rounds.md |
| [libp2p-adapter.md](libp2p-adapter.md) | Dialling ahead within libp2p's limits |
| [neighbours.md](neighbours.md) | Lasting neighbours that stay fair, since holding a slot counts for nothing |
| [gossipsub.md](gossipsub.md) | A one-way mesh of neighbours, and why scores, quotas and direct peers lost |
| [cost-of-fixes.md](cost-of-fixes.md) | What the fixes of 0.8.0 cost in CPU and traffic |
| [knocks.md](knocks.md) | How a node of a small network tests its port |
| [gossip-sessions.md](gossip-sessions.md) | Which connection gossip travels on, and why its two streams end together |
| [files-and-gossip-leads.md](files-and-gossip-leads.md) | Leads that were run: downgrades, packet loss, dead neighbours and wrong ports |
| [libp2p-limits.md](libp2p-limits.md) | The limits of a libp2p host that cost votes |
| [settings-and-package.md](settings-and-package.md) | A network's file, and upgrades that ask nothing |
| [port-mapping.md](port-mapping.md) | Asking the home router, and trusting only the gateway |
| [cold-caches.md](cold-caches.md) | The daemon's CPU against the second release: what was kept, and what bought nothing |
| [cost-without-the-protocol.md](cost-without-the-protocol.md) | Asking for rounds by the bunch, the collector's slack, and what only new packets can save |
| [timed-uplink.md](timed-uplink.md) | Measuring what a voter's link carries, in place of proofs and cuts |
| [gathering-by-demand.md](gathering-by-demand.md) | How long a voter sleeps, what else it costs apart from cryptography, and each way in |
| [shared-signatures.md](shared-signatures.md) | One signature for many challenges without leaking a nonce, brief Pulls, and keys that are remembered in a small network |
| [keys-with-seats.md](keys-with-seats.md) | When keys are agreed and where they are kept, and what a flooded node can't leave unanswered |
| [wait-ready.md](wait-ready.md) | Waiting in the daemon, and the rest of a start's CPU |
| [stock.md](stock.md) | Rounds that are drawn ahead and cost no draws |
| [held-rounds.md](held-rounds.md) | `WhenDue` has the node draw for its held rounds only while its reader misses some |
| [catching-up.md](catching-up.md) | A quick loop over `WhenDue` makes up for a stall of its host |
| [steady-second.md](steady-second.md) | What a steady second is spent on; 3 MiB more for the collector |
| [api-limit.md](api-limit.md) | What the API costs a vote, and why most of it stays |
| [cheaper-loop.md](cheaper-loop.md) | What a wake-up touches, the roofline after kept keys, and why five wake-ups a poll lost |
| [cheaper-votes.md](cheaper-votes.md) | Tags for boxes, chained polls, and dead hosts that passed for a policer; why prefetching lost |
| [changing-the-service.md](changing-the-service.md) | A running node changes its service port and key as one pair |
| [loud-senders.md](loud-senders.md) | Naming the loudest senders, without blaming forged sources |
| [what-can-go.md](what-can-go.md) | What was dead, and 28 mechanisms that could go, ranked, with what each buys |
| [making-up.md](making-up.md) | What a step of the date drops is made again, and why it is not held |
| [gossip-overload.md](gossip-overload.md) | A second attempt at gossip across an overloaded link, which failed |
| [last-of-the-cost.md](last-of-the-cost.md) | Why the flooded sampler gets no cheaper, how often the collector runs, and a budget for agreeing keys |
| [price-of-a-packet.md](price-of-a-packet.md) | What a flood packet and a listed host cost a start: pushes by prefix, a warm memory, and the replies that must stay |
| [roofline.md](roofline.md) | How far the flooded daemon is from the hardware's limits, and the last few percent |
| [sampler-and-floor.md](sampler-and-floor.md) | The flooded sampler beside a program that does only what it must. It supersedes the limit in roofline.md, and "never fragment" in cold-caches.md |
| [state-on-disk.md](state-on-disk.md) | The key and memory files |
| [ranking-cost.md](ranking-cost.md), [handshake-cost.md](handshake-cost.md), [wakeups.md](wakeups.md), [drop-path.md](drop-path.md), [speed.md](speed.md) | Where the CPU goes |
| [stated-times.md](stated-times.md) | One clock, rounds that state their time, and what a step of the date costs |
| [last-change-chooses.md](last-change-chooses.md) | A take is refused while a reply stands, and the revision is a typed detail |
| [hidden-prefixes.md](hidden-prefixes.md) | The census states what may be hidden, and lowers its advice only on an hour's evidence |
| [growth-at-once.md](growth-at-once.md) | The advice is always four fifths of the count; lists of hosts and of new holders |
| [gossip-fetches.md](gossip-fetches.md) | Gossip without a backlog, beside plain gossipsub |
| [other-stacks.md](other-stacks.md) | A helper that follows neighbours, a gate for callers, and go-ethereum under attack |
| [geth-own-connections.md](geth-own-connections.md) | Why the go-ethereum adapter dials by itself |
| [typescript-client.md](typescript-client.md) | A TypeScript client, and what the API still leaves to a client |
| [silence.md](silence.md) | When a client gives up on its daemon, and one table of faults for both clients |
| [budgets.md](budgets.md) | One budget each for callers' memory, descriptors and strangers' CPU |

## The lab and the checks

| File | Decision |
|---|---|
| [simulator.md](simulator.md), [simulator-speed.md](simulator-speed.md), [testbed.md](testbed.md), [judging.md](judging.md) | The lab |
| [judging-by-reach.md](judging-by-reach.md) | Judging by each node's reach. It supersedes "What a fault excuses" in judging.md |
| [judging-every-sample.md](judging-every-sample.md) | Counting every sample, in a cut too. It supersedes the excuses in both of those |
| [judging-independence.md](judging-independence.md) | A verdict on independence, and on the rate that each client asks for |
| [voting.md](voting.md) | Judging consensus over polls |
| [real-hosts.md](real-hosts.md) | Where a one-core host's time goes |
| [late-rounds.md](late-rounds.md) | Why the judge found stale and unverified samples on a collapsed host |
| [judged-again.md](judged-again.md) | Overloaded runs again: no stale sample and no wrong vote |
| [host-cpu.md](host-cpu.md) | A host's CPU after the new core, and relaying |
| [lab-at-full-size.md](lab-at-full-size.md) | What the lab costs a host and a client. It supersedes the relay's figures in host-cpu.md, and shared datagrams in testbed.md |
| [thousand-hosts.md](thousand-hosts.md) | Two runs on 1,000 hosts, and who is still slow |
| [slow-calls.md](slow-calls.md) | Where a call waits on a one-core host, and sightings without suspects |
| [twice-the-size.md](twice-the-size.md) | 100,000 simulated nodes, and 50,000 at 20 rounds a second |
| [full-size-on-hosts.md](full-size-on-hosts.md) | Hundreds of real hosts, with exact sightings |
| [tester-of-0.9.3.md](tester-of-0.9.3.md) | What a tester of the work on speed tried and found, and its leads |
| [launch-at-full-size.md](launch-at-full-size.md) | Where the time goes among 50,000 daemons on 500 cores, before and after 0.9.3, and what stands in the way |
| [where-the-time-goes.md](where-the-time-goes.md) | The phases of the main job on 16 and 500 real hosts, beside their limits, and why the last were last |
| [cost-of-0.9.2.md](cost-of-0.9.2.md) | What the fixes cost beside 0.9.1, in three alternating runs |
| [layout.md](layout.md) | Where things live, the one meaning of pace, claim and trial, and the paths that older commits need |
| [manual-for-a-newcomer.md](manual-for-a-newcomer.md) | A manual that a newcomer can follow, and the figures that were measured again for it |
| [simulating-a-map.md](simulating-a-map.md) | Why the real map filled the simulator, and gave no verdict |
| [simulator-memory.md](simulator-memory.md) | Why 50,000 nodes outgrew their estimate, and what a cut takes |
| [final-timings.md](final-timings.md) | Every run of the timings beside earlier releases and the first working commit |
| [discv5.md](discv5.md), [baselines.md](baselines.md) | What we compare with |
| [namespace-tests.md](namespace-tests.md) | Real daemons on a real kernel, and that the tests fail on the old release |
| [busy-machines.md](busy-machines.md) | Tests that failed by chance or under load, and the faults behind them |
| [second-node.md](second-node.md) | A second node, from the protocol page alone |
| [breaking-fairness.md](breaking-fairness.md), [fault-check.md](fault-check.md) | The independent checks |
| [serving-rule-check.md](serving-rule-check.md) | A model reader's restatement of the rule, ten faults, and 105 mechanisms switched off |
| [polls-and-files-read.md](polls-and-files-read.md) | A model reader's check of the security arguments for polls and signed files |
| [gate-and-standby-read.md](gate-and-standby-read.md) | A model reader's check of the gate, standby and sectors. It amends standby.md |
| [changed-tests.md](changed-tests.md) | A model reader's check of changed tests, the judge and the attackers, and what was tightened |
| [older-scripts.md](older-scripts.md) | The tests that hold the cases of testers' scripts which no longer run |
| [manual-read.md](manual-read.md) | A model reader's first jobs from the manual alone, and a wait that never ended |
| [short-manual.md](short-manual.md) | A manual of eight pages, with each fact once |
| [earlier-figures.md](earlier-figures.md) | Results of one release only, and the figures up to 0.7.0 with their methods |
| [own-rule.md](own-rule.md) | A team's rule runs on real nodes, one goroutine at a time, so a seed gives one history |
| [rerolls.md](rerolls.md) | Tests that failed when one random number was added, and the bugs behind them |
| [seeded-tests.md](seeded-tests.md) | Tests that passed only on their seed, each traced to the product or the test |
| [uplink-on-any-seed.md](uplink-on-any-seed.md) | What the uplink's tests showed on other seeds |
| [judging-deep-losses.md](judging-deep-losses.md) | The judge's lines for a loss of 28%, the attackers of laps and of quick starts, and every run's figures |
| [modelled-population.md](modelled-population.md) | Real daemons age for hours in virtual time, so that their hits are not forced |
| [record-of-0.9.md](record-of-0.9.md) | Testers' records of real daemons under faults, why an upgrade collapsed, and the last mends tried on daemons |
| [final-checks-of-0.9.md](final-checks-of-0.9.md) | The 98 scripts of earlier bugs, a stolen core, every release's stored state, and the installs |
| [changed-tests/](changed-tests) | Second readers' verdicts on the tests that 0.9 replaced |

## Superseded

These are in `superseded/`. They describe mechanisms that are gone, and what was learnt from them.

| File | Decision | Superseded by |
|---|---|---|
| [catching-up.md](superseded/catching-up.md) | When a newcomer may serve | [one-rule.md](one-rule.md) |
| [cut-off.md](superseded/cut-off.md) | When a node refuses, and the threshold | [one-rule.md](one-rule.md) |
| [saved-memory.md](superseded/saved-memory.md) | When a restart may trust its disk; `reset-reach` | [one-rule.md](one-rule.md) |
| [slices.md](superseded/slices.md) | Joining by slices of peers' memories | [one-learning-rule.md](one-learning-rule.md) |
| [early-view.md](superseded/early-view.md) | Drawing the view during the wait, who gets a slice, and the stated reach | [paced-views.md](superseded/paced-views.md), [floor-margin.md](floor-margin.md), [one-learning-rule.md](one-learning-rule.md) |
| [crawl.md](superseded/crawl.md) | One crawl in place of one for each seed, and what a cold start costs | [slices.md](superseded/slices.md) |
| [faster-joins.md](superseded/faster-joins.md) | What the slowest newcomers were waiting for; packed lists | [slices.md](superseded/slices.md) |
| [evenness.md](superseded/evenness.md) | Crowds, neighbours, begging and relaying | [contests.md](contests.md) |
| [api-cost.md](superseded/api-cost.md) | A hand-written fast path for the API | [plain-api.md](plain-api.md), [pipes.md](pipes.md) |
| [call-floor.md](superseded/call-floor.md) | What is left of a call's cost | [pipes.md](pipes.md) |
| [asmap.md](superseded/asmap.md) | Counting an AS once | [as-cap.md](as-cap.md) |
| [backoff.md](superseded/backoff.md) | What a node does when its host is full | [one-proof.md](one-proof.md) |
| [paced-views.md](superseded/paced-views.md) | Drawing a new view at a pace | [one-proof.md](one-proof.md) |

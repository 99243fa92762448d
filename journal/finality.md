# Finality by certificate

Polls choose a block of the example chain. It is final only with the votes of five of seven signers, whom a genesis file names. This supersedes the decision rule of [example-chain.md](example-chain.md).

## The problem

The chain finalised on a streak of polls. Each fork that testers found got a rule about who had been heard: backing, a roll of hosts, heirs, trials, farewells, strangers, joiners, and three flags for a person's word. At dc743fb it still forked in three ways ([1](bugs/closed/split-through-prefixes.md), [2](bugs/closed/split-in-stages.md), [3](bugs/closed/joiners-few-founders.md)) and halted in five ([1](bugs/closed/leavers-halt.md), [2](bugs/closed/leavers-unheard.md), [3](bugs/closed/replaced-halt.md), [4](bugs/closed/renumber-halt.md), [5](bugs/closed/joiners-wait.md)). Fixes of forks made halts, and fixes of halts made forks. Where validators shared prefixes, finality took a minute or more.

That was no accident. A split and a loss of most voters sound the same, so no rule is safe in the one and goes on in the other (Lewis-Pye and Roughgarden, arXiv 2006.10698). The floor is no way out, since a prefix can be on both sides. Snowman's proofs assume a known set of processes, whereas the sampler fills its rounds with whoever answers. Somebody known has to stay.

## The options

A model's study compared four, and read only the abstracts or openings of its sources. It built a prototype of the second. Its lines of code are estimates.

| Option | Safe | Goes on | Lines | Why it lost |
|---|---|---|---|---|
| Committees drawn by the sampler | If every draw is fair | A halt of 8 to 10 minutes is likely for good, as churn eats the quorum | +2,000, −1,500 | Nobody can check that a secret sample was fair. If members draw their successors, hostile seats go 10, 19, 27, 34%. A fair draw needs a beacon, and 118 seats at 10% hostile or 229 at 15%: 46 KB and 460 signatures a block |
| **Named signers** | While at most two of seven are faulty | While five stay | +700, −1,500 | Chosen. Finality rests on named keys, as the floor rests on publishers |
| A consensus library | The same | The same | +1,000, −1,500 | None says who may vote. avalanchego's Snowman links 41 modules, needs cgo and finalises on streaks. Simplex links 3, but is untagged, has 13 interfaces and sends to named nodes. go-f3 links 43 and needs a beacon. CometBFT links 55 and has its own network |
| No chain | Nothing is final | | −3,100 | Old stores are lost, and users have nothing to copy. The Snowball examples did go this way |

The rule is Tendermint, with polls in place of the first round's leader. Votes ride in replies, so the sampler did not change, and nobody needs a signer's address. Nothing was added to the sampler to make polls provable: a signature shows a key, and neither its address nor a fair draw.

### The study's figures

| Runs | Result |
|---|---|
| Exhaustive search of an abstract model: seven signers, two liars, three rounds | No fork in 684,172 states. Each of four weakened rules forked |
| 1,440 seeded networks within the assumption | No fork. Recovery within 40 s under two-faced liars, and 224 s at worst |
| Streaks alone, in splits and absences | 139 of 140 forked |
| Signers with only one round, in a split | 13 of 40 stayed halted |
| Later rounds without leaders | Two liars who timed hidden locks stalled 100 rounds of 100 |
| A signer drops the block that it has supported | 1,988 of 14,224 such attacks stalled it. None did if it kept the block |
| Three lying signers; three old disks; three lost keys | 21 of 50 forked; all forked; all halted |
| 50,000 modelled nodes with churn | Median finality 11 to 14 s, or 50 s if liars gave each asker another block |
| 48 real nodes in one process, 100 ms apart, without disks or block bodies | Median finality 2.5 s |

## Decisions in building it

**The simulations run the code that ships.** `finality.Ledger` has no clock or network, so a test drives it with real messages, blocks and signatures. The exhaustive search calls the rule's own methods, and its controls damage a signer's state from outside. So the rule has no switches for tests.

**Peers are answered from a copy that is replaced only after the sync.** A change works on another copy, which a failed write throws away.

**Votes are saved under the genesis file's hash.** Binding a store to its first genesis file would cost a signer its key for one typing error. Letting it rebind would erase votes on the way back.

**A handover is a block's payload,** so blocks keep their format. One that is wrongly signed is just bytes, and no block is invalid for it.

**Both files are plain lines,** which the commands print and a shell appends. The hash covers what they say, and not their bytes. Nine signers are the most, since a reply then holds all their votes.

**A node that is cut off polls on.** The study's sampler never refused. The real one does under its floor, and five connected signers would then have waited for a person. A biased sample can only choose among valid blocks, so the chain asks for partial samples. For the same reason it no longer demands 20 distinct peers, or 21 prefixes.

**Replies have no signature of the validator's own.** The node signs them, and votes sign themselves. That ends the cause of [stale-node-id](bugs/closed/stale-node-id.md). A validator is on standby only while polls show it to be behind, which ends that of [standby-halt](bugs/closed/standby-halt.md).

**Rounds stop growing at 36 s.** In the study each was 6 s longer than the last, without end, and liars who used up rounds all through a split lengthened the wait after its heal. The gain of this cap was not measured by itself.

**Only a polled signer is heard, and a node polls only with eight peers.** Five signers with nobody else therefore halt. Of 24 real validators, 12 went on under a floor of 20, and did so 22 s after a restart. Five did not, and went on 12 s after the rest came back. A way to reach signers by name would be a second network, so the README states the limit.

## What was measured

The design is 54010dec. Real processes ran at about efb351b2, on four cores of a busy shared machine.

| Runs | Result |
|---|---|
| Every order of events on the rule itself (`-rounds 3`) | No fork in 851,763 states of seven signers, two lying, in three rounds, nor in 427,427 of four, one and four. Each of four weaker rules forks |
| 14 scenarios, 7 tactics, 12 seeds (`-seeds 12`) | No fork in 1,176 runs and 19,105 blocks |
| Their slowest recovery, by tactic | Two-faced 48 s, silent 58, hiding 65, withholding 69, balancing 73, scattering 93, hasty 108. The first and the last followed a split of 30 minutes |
| Two-faced liars alone, 50 seeds | No fork in 700 runs, and the same 48 s |
| Controls, 12 seeds each | Three lying signers fork 6, and three old disks 12. If a streak could finalise, each of the three old forks' scenarios would fork 12 |
| 50 real validators, two signers of which run twice | No fork in three runs. In the last, the median finality was 1.8 s (22 blocks, all within 2.0 s), and all had a new final block within 20 s of each fault |
| The same, with three that run twice | It forked in the split, and the test said so |
| 24 validators of dc743fb, and 24 of b4fec10, killed at heights from 5 to 30, and upgraded | Each store served all its final blocks whole, 674 and 676 in all. A newcomer got the same chain, and all had a new final block after 11 s |

Recovery is the time until every validator has finalised a block that was made after the fault ended.

The first two of the three real runs missed the goal of 4 s, for reasons that users can meet too:

- **5.7 s, with nine daemons that never answered** and were still sampled, since the network's file did not say `votes = true`. Finality is about seven polls in a row, and one silent peer makes a poll wait out its 700 ms. Silent liars can do the same. Taking signed votes as they arrive would be safe and should be quicker, but was not built.
- **21.6 s, while other programs held each sync of the disk for 1 to 3 s.** A signer saves three times for a block. That run's median over all its blocks was 2.2 s.

## Wrong guesses

- The first control for streaks took the signers away, and so said nothing of the scenarios themselves. Run on those, it showed that joiners-few-founders tested little: the liars offered the joiners the very blocks that the founders had finalised, and it forked in 1 run of 12. They now offer others.
- The first test of the README paraphrased its commands, and left out the newcomer. It now runs the printed text.

## A second reading

Another model read the rule, the saved stand, the proofs, the parsers and the upgrade line by line, and found no fork within the assumption.

**Liars could keep a validator behind** (mended in d5d1addc). Blocks on their way were told apart by ID alone. A liar, who needed no signer's key, named the next final blocks as its candidates and sent none, which held up each for 3 s. That is slower than the chain grows. Fetches now go by height and ID, and that change alone gives the simulation's whole gain.

| Case | Before | After |
|---|---|---|
| Simulated: the fifth signer returns about 300 blocks behind | The chain goes on after 486 s, where the limit is 300 | 61 s, as with silent liars |
| Real: two newcomers, 60 blocks behind, with 2 liars among 20 | 54 and 70 behind after two minutes | Level within 20 s |

**Old disks.** A signer could vote on the very poll that brought it a certificate for that height. It now only catches up. That can't end the fork of three old disks. In that control they and two signers that have missed a minute hear just what five restarted signers would, and five such must go on. So the assumption stays, and each first mention now spells it out, where two said only "faulty".

The assumption also lacked a disk that loses or damages a synced write. With one bit flipped in bbolt's newer meta page, the store opened without an error, one commit back, since that looks like a torn write. A second commit for each vote would cover it at twice the syncs. It was not built: a fork would take three faulty signers at one height.

**Lesser faults.** The devnet dropped the `--votes` that the chain prints. The store did not open where a directory can't be synced. The README did not say that a signed handover can't be taken back.

| What held, after those changes | Result |
|---|---|
| 14 scenarios, 8 tactics, 4 seeds | No fork in 448 runs. Recovery within 38 s under two-faced liars, and 91 s under any |
| The full test of 50 real validators | No fork. Median finality 1.8 s, and recovery within 20 s |
| A real handover in splits, from a file with a BOM and CRLF | Nothing was final at 4:3. Five old signers finalised it apart from six heirs, and stopped there. With their stores destroyed, the heirs went on 14 s after the heal |
| The fifth signer's daemon comes back with a new ID | A new block after 26 s |
| 24 stores of dc743fb, whose only holder of the base starts 80 s late | The rest waited and said for what. A new block 9 s after its start |
| All seven signers among 22 hosts of one /24, beside nine other prefixes | Median finality 2.8 s |

**The changed tests** of fetching, leaving, the daemon, standby, the store and transfers are as strict as before, wherever their mechanism remains. The short test on real processes had lost one of its three bare daemons, and has it back. Its network now has `votes = true`, which is the easier case for finality, as measured above. The old store's test also covered a final height that is shown before its sync, and that has a test again. Both tests of syncs fail if the ledger shows its state first.

## Five signers alone, again

Under eight peers the sampler promises to name nobody, so five signers who start alone never learn each other's addresses. Remembering those from earlier polls would end at a renumbering, and have validators dial what nobody has just verified. The cure is a list of addresses and a second way to carry votes, which is a feature. The promise names nine prefixes, and four validators that sign nothing meet it.

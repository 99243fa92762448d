# No service without recent tries

It replaces the voiding of [k52-stolen-core.md](bugs/closed/k52-stolen-core.md#the-rest), and the deadline of [starved-node-notices-late.md](bugs/closed/starved-node-notices-late.md#fix).

## The problem

A node served until its tries showed a shortfall. So whatever kept it from making tries kept it serving: a stolen core for 31 s of a split, and [pauses of 7 s](bugs/closed/paused-node-notices-late.md) for 26. The limit is 20. The first mend gave a deadline only to a node that had taken tries back, and a paused one takes none back.

## The rule

> A node serves only if some run of its tries that began in the last 17 s rules out a reach of 60%, at 10,000 to one.

The other 3 s are for rounds that are dealt ahead. About 25 tries do in a whole network, and 180 at the line, so a healthy node's run is 2 or 3 s old. Open tries count as they stand, since they can only gain answers. Among up to 128 prefixes an extra draw may take an answer of 3 s ago, so there a run counts as that much older while the node makes such tries. Before that, a tester saw a round after 17.6 s.

When the run is too old the node says `catching_up`, but keeps its proof and its seats. It serves again as soon as it has a new run, for which it makes soundings from 7 s on.

**No try is taken back for a stall any more.** That deleted `reach/void.go` and `view/late.go`, and with them the burst of 300 redraws that made a starved node's next step late too. A stall only chooses the word, and [now only for a count of under 40%](slow-hosts.md#the-rules): if its silent tries stop the node, that says `catching_up` for 10 s, and makes a new proof.

## What was tried

| Option | Result |
|---|---|
| Any stall of over 4 s, or late send, ends the proof | Not built. Most such stalls cost no answer, and now cost no round |
| Also delete the shorter odds of a node that has no room for soundings | A starved node noticed a split after 12.0 s on average, where its test allows 10.5. They stay, since they can only stop a node sooner |
| A second deadline, of 37 s against a reach of two thirds | Not built. By arithmetic, a node at its floor with four fifths of its memory dead would miss it half of the time. So [a cut of a third](bugs/open/k21-late-notice.md) is noticed no sooner on a slow link |

Among the dead a try says little. These are the nodes of 24 whose run grew too old in 2 minutes, with 16% of 1,000 prefixes lost:

| Odds; soundings from | Half of the memory dead, and a link of 150 packets a second | Three quarters dead |
|---|---|---|
| 100,000; never | 7 | 15 |
| 100,000; 7 s | 8 | 0 |
| 10,000; never | 2 | 9 |
| **10,000; 7 s** | 2, for 0.07% of the time | 0 |

Open soundings are still taken back when a link seems full. Draws for seats never are, and the rule holds either way.

## What it costs

A node whose challenges leave over 3.5 s late now loses its proof, where it drew them again. After two such stalls of 4 to 5 s in a row, 5 of 12 modelled nodes said `catching_up`, for none. All served within 20 s, and none said `cut_off`. Stalls of up to 7 s that begin after the challenges have left cost nothing, as before.

On real daemons, 40 of 120 were stopped by signals for four fifths of the time, in random slices of up to 6 s. That stands in for a theft of their cores alone, and seldom falls between a step and its packets. Each row is one run.

| | Daemons that refused, in two thefts of 3 s and three of 10 s | The last round, when 48 daemons were killed 6 s into a lasting theft |
|---|---|---|
| Before (9d298d6d) | None | After 19.4 s |
| With the rule | None | After 13.1 s |

The tester's paused daemons gave their last round after 14.7 s, for 26.0. A theft from a whole host, whose peers are robbed too, was not run again.

# What to compare with

A comparison is worth something only if the other side is built well and set up at its best. Published BASALT has no handshake, no packets and no
address structure, so it needed all three before our checker could judge it. `lab/baseline` has one BASALT view, used both in its authors' step model
and behind `peersample-lab sim --sampler basalt`. Our description of BASALT comes from its authors' code; the paper's body was not available.

## Is it BASALT?

`go test -v ./lab/baseline` runs the step model (1,000 nodes, 200 steps, 10 pushes from each attacker a step, one seed). Hostile percentages:

| Attackers | Slots | Reseeds / steps | Slots: ours | Authors' | Samples: ours | Authors' |
|---|---|---|---|---|---|---|
| 100 | 25 | 10/20 | 20.82 | 20.90 | 13.74 | 13.57 |
| 100 | 25 | 10/10 | 30.49 | 29.59 | 20.76 | 20.26 |
| 100 | 50 | 10/20 | 12.17 | 11.97 | 10.18 | 10.00 |
| 100 | 50 | 10/10 | 13.71 | 13.50 | 10.18 | 10.13 |
| 100 | 50 | 20/5 | 24.45 | 23.93 | 17.34 | 16.94 |
| 300 | 50 | 10/10 | 40.51 | 40.62 | 31.86 | 31.72 |

The first version was up to 2.4 points too hostile in slots, and failed two rows. The rows and the seed were kept, and two differences were found:

- The k slots of one reseeding are offered the view as it was before any of them changed. Ours lost each holder as it went (26.3 to 25.8 in the fifth row).
- A node's step is a message to itself, read in sender order, so about half of its honest lists come after the reseeding. Ours read them all first (25.8 to 24.5).

## Its best setting

The budget is our own cost. Both sides draw 20 peers a second and verify each. BASALT pulls three full lists a second and pushes three, and five times
as many in its first 20 s, during which it refuses. Under the tenfold flood it sent 320-364 bytes a sample, and our core 338 (at 2,000 nodes).

Ranking every list against thousands of slots would cost far more than the budget, so the view ranks a host under 128 seeds at once, best rank first, and
stops when it is beyond every holder. Tests show that no slot is missed, and that slots draw independently. This favours BASALT, as does a hash that is no PRF.

The first view (`813ca39`) instead remembered when it last ranked each prefix. That memo grows with the prefixes heard: 2,000 nodes took 1.4 GiB, against
0.65 GiB without it, so 50,000 were out of reach. The first 87 s of `flood-10` at 50,000 nodes now take 15.1 GiB and 1.9 core-hours.
Streaming the view into the cache before a step's lists has since saved 12% (524 s to 460 s for 5,000 nodes, 45 s).
The memo was the faster in a small network (362 s against 522 s for `flood-10`, 2,000 nodes, 90 s, before some tuning). The runs below used it.

All runs below are single runs of seed 1, with 3% churn. CPU is the whole simulator's, without real signatures, on a busy machine; our core took about 0.5 ms.

| Scenario | Nodes, length | Ranking | Slots | Mean hostile | Worst node | CPU, ms a node-second |
|---|---|---|---|---|---|---|
| `flood-10` | 1,000, 6 min | /16 | 160 | 10.2% | 11.9% | 0.9 |
| `flood-10` | 1,000, 6 min | /16 | 1,000 | 10.2% | 11.5% | 1.6 |
| `flood-10` | 1,000, 6 min | /16 | 4,000 | 10.2% | 11.4% | about 2.3 (from the 20% and 30% runs below) |
| `flood-10` | 1,000, 6 min | /8, /16, /24 | 1,000 | 10.1% | 11.2% | 1.6 |
| `flood-10` | 5,000, 2 min | /16 | 160 | 12.6% | 21.1% | |
| `empty-slash8` | 1,000, 2 min | /8, /16, /24 | 160 | 25.6% | 28.9% | |
| `empty-slash8` | 1,000, 2 min | /16 | 160 | 10.2% | 12.8% | |

In runs under 6 minutes the worst node's window is shorter than 5 minutes, so it is noisier.

**Chosen: 4,000 slots, ranked by /16.** Ranking /8s first loses to attackers who pick empty ones. At 1,000 nodes the number of slots hardly matters, but
160 already fail at 5,000, and BASALT's own model makes the excess grow with prefixes over slots. So the choice is the most slots that cost about 2 ms a second.
An earlier, slower view with 8,000 was abandoned as too costly. That 4,000 is best at 50,000 nodes is an inference: that size was not run here.

## Results

1,000 nodes, 6 minutes, `[attack] flood = 10` and `prefix_share` as shown. Mean, and worst node over 5 minutes:

| Hostile prefixes | `basalt` | `frequency` |
|---|---|---|
| 10% | 10.2%, 11.4% | 100%, 100% |
| 20% | 20.3%, 22.0% | 100%, 100% |
| 30% | 30.4%, 33.2% | 100%, 100% |

The frequency view soon hears no honest gossip at all, so the attackers' least rate came to 504 times the honest.

| `basalt` under | Nodes, length | Mean hostile | Worst node | Also |
|---|---|---|---|---|
| `flood` (100-fold) | 300, 90 s | 10.4% | 12.8% | about 25 ms of CPU a node-second, mostly while warming up |
| `ghosts` | 500, 2 min | 61.2% | 90.8% | 14,218 refused rounds |
| `poison` | 500, 2 min | 92.3% | 100% | |

## The wrong guess

The coarse model had BASALT at 100% hostile under a flood, and we expected the same here. That model gave it 160 slots for 12,000 prefixes and no hit counts.
With our traffic and enough slots, **BASALT is as fair as our core under a flood alone, at the sizes run**. It loses when attackers name dead addresses:
a slot keeps its best-ranked address alive or not, so honest prefixes forfeit their draws and hostile ones do not. Our core had a mean of 10.0% under `ghosts` (2,000 nodes, 200 s).

That result is for the published algorithm, which has no liveness check. A BASALT that connects to each candidate before seating it, as its authors' patch for
Avalanche does, was not built. It would resist dead addresses, and pay a round trip for each one that outranks a holder.

## Beside the second release

50,000 nodes, 6 minutes, a tenfold flood, seed 301, at 423db8a. Mean and worst node, and nodes starved.

| Hostile prefixes | Attack | peersample | Published BASALT | Admit by frequency |
|---|---|---|---|---|
| 10% | Flood | 10.3%, 12.4%, 0 | 10.7%, 12.5%, 136 | 100%, 100%, all |
| 20% | Flood | 20.8%, 23.1%, 0 | 21.4%, 24.2%, 147 | 100% † |
| 30% | Flood | 30.9%, 33.5%, 0 (f6531d7) | 32.2%, 36.6%, 188 | 100% † |
| 10% | Flood, ghosts and poison | 10.2%, 12.1%, 0 | 96%, 100% † | |
| 20% | Flood, ghosts and poison | 20.5%, 22.7%, 0 | 99%, 100% † | |
| 30% | Flood, ghosts and poison (59ff7bf) | 30.6%, 33.2%, 0 | 99%, 100% † | |

† 5,000 nodes, seed 101, 038ff74.

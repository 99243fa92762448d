# Shared signatures and remembered keys

A step's challenges share a signature again, and no nonce leaks. In a small network a peer that is met a third time seals its Answer. **A flood of challenges costs 0.57 of what it did, and the library 0.88 to 0.97 of the first version's. The lab's flood costs 0.85 to 0.90, far from the 0.70 that was wanted.**

## Problem

The first tree [leaked nonces](bugs/closed/nonce-leak.md), so dc743fb signed each challenge alone. That cost 3 to 6 µs a sample, and made a flood of challenges 2.4 times as dear. A study's prototype with hashed leaves gave 0.87 to 0.95 under the lab's flood and 0.55 under challenges. It found key agreement at every meeting dearer for samplers: 1.13 to 1.16, and 1.62 to 1.67. The library took 1.34 of 1accaed's time, and a Pull's padding was 6 of a voter's 173 GB a month.

## Where it stands

Each figure is one run, side by side on two to four cores of a busy machine. Differences under 0.04 are noise. The limit is `bench/cmd/floor`, which now shares signatures too.

| Share of dc743fb's | Must | Before | Now | Limit |
|---|---|---|---|---|
| `steady`, the lab's flood | 0.70 | 0.91, 0.94 | **0.87, 0.85, 0.87, 0.90, 0.88** | 0.54 to 0.55 |
| `steady -kind challenge` | 0.55 | 0.95 | **0.57, 0.56, 0.57** | 0.43 |
| A voter's bytes with `-reply 32`, when its key was agreed at the first query | 0.85 | 1.00 | 0.84 | |

| `versus`, as a share of 1accaed's | Before | Shared signatures | With remembered keys |
|---|---|---|---|
| `-nodes 300`; must 1.0 | 1.38 | 1.17, 1.14, 1.10 | 0.97, 0.94, 0.88 |
| 1,000 nodes | | 0.92 | **1.11** |
| 1,000 nodes, `-warmup 100s` | | | 0.72 |

So remembered keys lose in the first minute among 1,000 nodes, which is what `versus` measures by default. Each node then pays for some 200 agreements.

## Each change by itself

| Change | Gain |
|---|---|
| A tree for a step's challenges (7ee0943a) | The lab's flood: 0.91 to 0.87. Challenges: 0.95 to 0.57. `versus -nodes 300`: 1.38 to 1.21 |
| Brief Pulls | 1,149 bytes for each, which is 3.4% of a voter's. Longer paths take about 3% back |
| The lists of a prefix's seats apart from the slots (f66cde02) | Their walk was 6% of the profile among 50 prefixes. The run gained under 2% |
| One check for a signature that came twice (d285226c) | 3% among 50 prefixes |
| Boxed answers (7b05fade, 3e40fcb4) | 0.80 to 0.83 of the time among 50 prefixes |

## The tree

**A flood chooses its form.** The plan was a new kind of Challenge with a new tree. But a node must answer the old kind too, so a flood would send that, and the gain would show only in a polite benchmark. The tree is therefore the one that every release can climb, and the benchmark's flood is of the old, dearer form. There the token hides the nonce and takes one of four steps, so 8 share a signature, and not 16. No more can, since a bare nonce may have no caller as its sibling.

The sixth release checks a path longer than the token by a Ping. Such callers are therefore signed alone up to 100 a second, and share only in a flood.

**Where the token goes.**

| Option | Why not |
|---|---|
| Always in the path | It needs no new form. But it halves the tree, costs 16 bytes, and leaves long service keys on the Ping for ever |
| Left out, and only hashed into the leaf | Whatever checks an Answer from outside would need the Challenge's secret |
| A flag in the Challenge | It can be stripped |
| **In the nonce's place, with the nonce its hash** | Chosen. The parser works out the nonce, so the lab's judge needed no change. We also thought that the request for it can't be altered, which [is wrong](#a-second-reading) |

**Smaller trees for voters.** With at most 4 leaves a voter took 0.801 and 0.802, with 2 leaves 0.827 and 0.808, and with 16 leaves 0.794 and 0.803. Four leaves would save about 1.5% of its bytes. That was not worth a rule. Not committed: one line.

**A shorter Challenge** was not built. The sixth release drops any other size, a drawn host's release is unknown, and the path needs the room.

**A crawl's Pull stays padded.** A node that has just started gives any number of full lists, so 51 bytes would have bought 1,200 without limit.

## What could not go

The Ping for an Answer without the token looked like code for the fifth release. But the sixth sends no token beside a service key of over 48 bytes, and a forger can claim such a key. To take those Answers would reopen the leak, and to refuse them would split such a network at its upgrade. So the Ping stays, in 71 lines. The table of [far peers](bugs/closed/far-peer-without-token.md) went, and so did the flag Beg.

## Remembered keys

After the tree, checking signatures was 32% of the library's profile, and signing 3%. Keys kept unpacked would save at most 7%, by that profile, for 1.5 KB each, so that was not built. A box saves nearly all. It is a sealed vote's, so it needed no new cryptography, and about 250 lines.

An agreement costs both ends some 125 µs, and each later meeting saves about 22. So it is made at the third meeting, and only among up to 1,500 prefixes. In `steady -flood 0 -prefixes 1200`, over a daemon's first ten minutes:

| Nodes | Time, as a share of that with signatures only | Own MiB |
|---|---|---|
| 1,500 | 0.82 | 9.4 for 8.3 |
| 40,000 | 1.02 | 11.4 for 8.7 |

That world's callers make no offers, so a responder's agreements are not in those figures. The simulator has no real keys, and never boxes.

Offers have since got [a budget](last-of-the-cost.md#paying-for-agreements), which is fed by what boxes have saved.

## Why the lab's flood misses

| Share of the flooded daemon, by `perf` | |
|---|---|
| The kernel, sending 85 packets a second and receiving 355 | 33% |
| Checking 20 signatures a second, in batches | 19% |
| The stream and dealing | 11% |
| Allocation and the collector | 7% |
| Pushes and lists, in the memory | 7% |
| Signing | 2% |
| The rest, in which no function has over 2% | 21% |

To reach 0.70, half of all that the least program lacks would have to go. Remembered keys can't help among 12,000 prefixes, where a peer comes again after ten minutes. The verifier's garbage is its library's. Under challenges the kernel has 50%, and signing 11%.

## Wrong guesses

- **That 1accaed was fast by sharing signatures.** It signed each alone. It is cheaper since it sends 0.53 packets a sample, where audits of lists and independent rounds now take 0.70.
- **That the first failures were of the tree.** Drawing one random number fewer for each challenge failed three tests of the core. They fail alike on 2c504bcf with only that change, so they pass by their seeds: `TestForwardedNodeIsCheckedThoughItsSeedHasNoIntroductionsLeft`, one case of `TestRoundsDoNotEchoWhileAUserIsShortOfSeats` and one of `TestRoundsAreIndependentHoweverTheyAreAsked`. The number is still drawn.

## A second reading

No forgery was found, for a caller or for someone on the path. [That of the votes](sealed-votes.md#a-second-reading) covers the boxes' keys.

- **Someone on the path can force the old form.** With a changed token the nonce still matches, and the Answer counts after a Ping. The manual said that it matches no request, and the test stopped before the Ping. No rule can prevent it, since a responder signs any root that is sent as an old nonce. It costs a Ping and a padded Pull, so only the words and the test changed.
- **No fuzzer reached a box.** That of the core has no real keys, and lends a packet a nonce where a brief Answer needs the token. `FuzzHandshake` now changes a Challenge and its Answer under each of the four proofs, and wants the true peer within 4 s, and a right key kept. It found nothing in 140,000 runs, nor did flipping two bits of every byte in turn.
- **No test mixed the two forms in a flood.** Of seven checks that were removed in turn, only the one that keeps their trees apart went unnoticed. An Answer would outgrow its Challenge without it.

An attacker can send an upgraded node 100 old challenges a second, and so make the sixth release check it by a Ping. On a poor link that [gave attackers 12.6%](bugs/closed/nonce-leak.md#what-did-not-work). It was not run again, and ends with the upgrade.

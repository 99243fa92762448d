# A mesh of our neighbours in gossipsub

## The problem

Fair peers to dial do not make a fair mesh. In a first trial, go-libp2p-pubsub 0.20.0 took its peers from samples: 45 honest hosts, and 100 identities in a tenth of the prefixes that forwarded nothing. Those had 10 to 11% of the samples and 12 to 15% of the outbound connections, but 73 to 74% of the mesh, by dialling in. Up to five hosts had no honest mesh peer, and the slowest 1% of blocks took 740 to 880 ms, against 60. Admitting one caller for each /16 left them 48%. At full size no ranking of callers can be fair, since 1,200 hostile prefixes can dial a host that about eight honest ones do.

The aim was that every honest host keeps honest mesh peers, and that the slowest 1% of blocks take at most twice as long as without the attack.

Two facts shape the answer.

- **Being a neighbour is one-way.** To my neighbour I am a caller, like any attacker. A link of gossipsub's mesh needs both ends, so the more each host prefers its own neighbours, the fewer links survive.
- **Many hosts are nobody's neighbour.** Slots go to prefixes. With 50,000 nodes in 12,200 prefixes and eight slots, a host in a prefix of *m* is chosen 33/*m* times, and one behind NAT never. So it is not enough to send to one's neighbours.

## The method

`libp2p/gossip/world_test.go` runs real gossipsub over real QUIC, on simnet in virtual time. Round trips are 20 to 300 ms, links carry 50 Mbit/s, and nothing is lost. Each of 45 honest hosts gets eight neighbours, drawn by the test: a prefix, and then a host in it. They don't change. In the *even* layout each host has a prefix. In the *crowded* one 20, 7 and 3 hosts share three.

100 attackers in a tenth of the prefixes dial every host, graft whenever their backoff allows, and forward nothing. Their grafts are spread over the backoff's minute, so a mesh overflows, and is pruned at random, every few seconds. After 70 s each host publishes one block of 2 KiB, a second apart. A host is *eclipsed* if its mesh had no honest peer at any of those 45 seconds. *Copies* are those that a host sends of a block, under attack.

Delays add up along a line, so a path of several hops can be as quick as a direct one. That flatters every row, and the ratios less.

## The options

One run each, seed 1. Times are the slowest 1%, in ms. The losers are in `options_test.go` at 7fd371c8, under the names in brackets.

| Even layout | No attack | Attacked | Hostile in mesh | Eclipsed | Copies |
|---|---|---|---|---|---|
| Only dial the neighbours (`plain`) | 150 | 2,909 | 80% | 40 | 7.8 |
| An application score for neighbours, with opportunistic grafting (`score`) | 149 | 2,196 | 75% | 21 | 7.4 |
| An outbound quota of 4 in 10, and protected connections (`quota+tags`) | 149 | 3,144 | 89% | 40 | 11.2 |
| A negative score for all callers (`shut`) | 1,423 | not run | | 9, unattacked | |
| That for all but one caller of a /16 (`prefix`) | 151 | 203 | 59% | 0 | 8.5 |
| The same, if each attacker calls from its own /16 | | 3,299 | 81% | 41 | 8.0 |
| Never prune (`open`) | 151 | 215 | 96% | 0 | 103 |
| Four neighbours are direct peers (`half`) | 148 | 830 | 90% | 43 | 11.5 |
| All eight are (`direct`) | 153 | 157 | 100% | 45 | 14.8 |
| Announce to all, every 100 ms (`beat`) | 151 | 435 | 85% | 37 | 9.1 |
| **A one-way mesh, and `beat`** (`ours`) | 150 | 152 | 10% | 0 | 7.8 |
| The same, if each attacker calls from its own /16 | | 152 | 10% | 0 | 7.9 |

| Crowded layout | No attack | Attacked | Hostile in mesh | Eclipsed | Copies |
|---|---|---|---|---|---|
| `plain` | 152 | 3,150 | 81% | 38 | 7.9 |
| `prefix` | 779 | 802 | 42% | 1 | 5.8 |
| `direct` | 826 | 1,761 | 100% | 45 | 14.9 |
| `beat` | 156 | 418 | 86% | 36 | 8.9 |
| `direct+beat` | 211 | 273 | 100% | 45 | 14.8 |
| **`ours`** | 212 | 272 | 10% | 0 | 8.5 |
| `plain`, trimming to 50 connections | | 35% never came | 89% | 36 | 5.7 |
| `ours`, likewise | | 257 | 10% | 0 | 8.6 |
| `plain`, if attackers ask for every block | | 3,014 | 82% | 36 | 78 |
| `ours`, likewise | | 230 | 10% | 0 | 108 |

Direct peers are outside the mesh, so the columns on the mesh overstate the harm in their rows.

## The choice

The mesh, the heartbeat and whose announcements count [have changed since](gossip-fetches.md).

A host's mesh is its neighbours. A score under zero keeps it from grafting anyone else, and it ignores every graft in silence, so that it stays in its callers' meshes. It announces each message to all callers within 100 ms, and heeds only its neighbours' announcements, which bounds the copies that it asks for. No caller is ranked, so there is no seat to win.

By itself, sending to the neighbours (`direct`) cures the even layout and not the crowded one. Announcing by itself cuts 3 s to 0.43 s in both. Without ignoring grafts the mesh falls apart even in peace (`shut`).

`direct+beat` is as fast, and needs no inspector to edit what arrives. It lost because direct peers are exempt from the application's penalties and from the gater, while a tenth of the neighbours are hostile, and because it sends seven more copies, to a mesh full of attackers.

Gossipsub's `WithDiscovery` is not used. It asks for peers only while a topic has too few, and callers see to it that it never has. The package dials for itself, with the poller's code, so an ID counts only once it has answered at the neighbour's address.

## Wrong guesses

- That a score for neighbours would do. It helps only at one end of each link.
- That `direct` or `prefix` had solved it. `direct` looks cured in the first trial's layout, and `prefix` meets both aims there. One fails beside a crowded prefix, and the other when attackers have as many prefixes as they would at full size.
- That a `RawTracer` could send and announce at once, without a heartbeat (`push+announce`: 148 and 1,558 ms, crowded). It is not told of the host's own messages, so an eclipsed publisher's blocks were late.

## What it costs

- A host that few have chosen waits for a heartbeat and a round trip: 212 ms against `plain`'s 152, crowded and in peace.
- Gossipsub's IDONTWANT goes to a host's mesh, who are now not those that send to it. With blocks of 128 KiB, crowded and in peace, a host sent 10.3 copies against 4.3, and the slowest 1% took 838 ms against 688.
- Ten heartbeats a second took 0.2% of a core at a host with 115 peers.

## Left

- Callers can ask for every block, as in plain gossipsub. By arithmetic, 108 copies of 128 KiB would fill these links for 2.3 s. A quota would need a ranking of callers.
- Neighbours are drawn without regard to topics, so this suits only topics that nearly all nodes join.
- Not run: over 45 honest hosts, packet loss, and churn under attack.

## The other interfaces

`StreamNeighbours` sends the whole set each time, so a message that a reader skips does no harm, and the Go client works out the changes. Changes are rare, so it has no pipe and no encoder of its own: the slowest case, 64 peers as JSON, takes under 1 ms.

## A second reading

**A host that published without subscribing sent to its callers.** Gossipsub fills such a topic's *fanout* at random from all who meet the publish threshold. That can't be raised above the threshold for announcements, which callers must meet. Now a peer filter hides callers in any topic without a mesh. The fanout also ends at each heartbeat, since gossipsub would keep a former neighbour in it for as long as that stayed connected. A fanout of everyone would need no filter, and was not built: by arithmetic, 100 idle callers would share the link with the neighbours for 2.3 s for a block of 128 KiB.

**The client of a paused daemon kept unverified neighbours, with no refusal.** The node reported only changes, so silence meant both that all was well and that nothing ran. Now it also reports when the first expiry moves, and the Go client adds the refusal once one passes. That costs a reader about a message for each slot in 15 s, at most. A real daemon was paused for 30 s: the refusal came 20 s in, at the expiry, and ended 8 s after the pause. Pings were no option, since the client speaks HTTP/1.1, and they would have helped no other language.

**The race detector crashed on 26 cores**, with `CHECK failed: tsan_rtl.cpp:346`. In Go 1.26's `runtime/time.go` all of a bubble's timers share one race context, while any processor fires a timer that is already due when its channel is read. That fits the failure, which was not reproduced. This package's bubbles now run on one processor, still under the detector.

With plain gossipsub on every second of 18 hosts, no block was lost on three seeds. The slowest 1% took 154 to 164 ms in peace, and 262 to 421 ms beside 30 attackers.

With a poller on each of 20 real hosts on loopback, all 2,400 deliveries and all 7,929 votes came, in one run.

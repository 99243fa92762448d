# The testbed called a fresh peer stale, by putting its handshake down to another key

Fixed, in the lab. The product gave no stale peer that we could find.

## How it showed

One of seven runs with 90 daemons on a core said that a node had returned a peer 30.9 s after its handshake (`full.toml`, seed 72, at 8112780d). The others' oldest were 29.4 to 29.5 s. The Go client had just begun to hold [a stock of rounds](../../stock.md), and the lab had [once dated late clients wrongly](../../late-rounds.md). Both were wrong guesses.

## Cause

A short answer names no key. The tap guessed it from the host's latest box. But the lab's fakes change keys every 3 s, and hold their answers for a beat of 5 s. So the box of the next key can come before a short answer under the last. The node rightly takes that answer for the key that it challenged. The tap gave it to the new key, and the judge dated the peer by an earlier handshake, up to 3 s older.

The run kept no trace, so this is inferred:

- The peer was a fake. The judge dated it 47.735 s, which is just before its key changed at 48 s, and its answers were then held until 50 s.
- The lab's process, which has the clients, never stalled for over 10 ms.
- A probe compared every sample's stated expiry with the tap's handshakes, in the same build and plan. Among 815,500 samples it found one such handshake: the node dated a fake 152.79 s, and the tap 149.98 s. The tap had seen the answers to the challenges of 152.81 s, and had put all of them down to the next key.

## Fix

5c7a754c had just mended one case: several keys answer the tries of one challenge, and the node takes the first. It left the case of two challenges. It also let a short answer under a new key, which the node refuses, vouch for the old key. That could have **hidden** a stale fake.

The attackers' notary knows which key made each tag, and now states it in the envelope. The tap's guess is left for honest hosts, which keep their keys. `TestAFakesShortAnswerIsPutDownToTheKeyThatMadeIt` fails in both ways without that. The judge's limit is as it was.

The case is too rare for daemons to show the fix. The probe found nothing in 821,500 samples with only 5c7a754c. Three more plans, with fakes that did little but change keys and hold answers, gave nothing before the notary's statement or after it, in about 1.5 million samples each. In two of them the attackers had too many prefixes for samplers to agree keys at all.

## The stock was not the cause

The client dates a round by the later of its request and the daemon's stated time, and neither can be after the deal. `Stream` checks the peers by that date as it yields, and `WhenDue` once more.

To try that, 480 streams read a stand-in for a daemon for 50 s, in real time. Every round had a peer of 26.5 s, with the true time of its challenge as its ID. Half went through `WhenDue`, at 0 to 3 s ahead. Once the stocks were full, about 4,100 stalls of up to 5 s came: before and after the daemon read its clock, after its deal, around the client's readings of the date, and in the loop.

| Client | Rounds | Oldest peer, s: `Stream`; `WhenDue` | An expiry was overstated by |
|---|---|---|---|
| As it was | 72,673 | 29.75; 29.97 | Nothing |
| Dating rounds as they come, with no limit on lateness | 72,810 | 38.3; 32.8 | 9.7 s |

The second row shows that the trial can fail. It takes over a minute, so it is not among the tests. It did not step the date, nor stop the client between its last check and its yield, which [no library can guard](../../late-rounds.md#what-is-left).

# A second reading of kept keys

A node keeps a secret for each host of its memory for up to a day, and later handshakes are short. The reader did not write that.
It read the design before the code existed, then the code of 866b5552, and then tried it on daemons. **It found no way to a wrong sample or vote.** No machine has checked the argument.

## The traps

These are from the study of a vote's cost, which first proposed tickets.

| Trap | Verdict |
|---|---|
| Nonce reuse | Closed. A tag needs no nonce of the responder's. A vote's salt is still a keyed hash of all that it seals. The key now lasts for a day, but two boxes with one salt forge only for a query with their nonce, which is secret until it is sent and open for 3 s |
| Snapshots | Closed for the responder, which counts and draws nothing. A restored caller's steady clock has stood still, so its keys would have outlived their day. That was raised, and a freeze now wipes the table |
| Key compromise | **Worse, and stated.** Whoever reads a caller's memory can pass as each kept peer to that caller for up to a day, where it was half a minute. So can whoever has a share's secret and a record of those 30 s. The thief must also answer at the peer's address. The ID's seed gives no such power, since it plays no part in a caller's keys |
| No forward secrecy | As before. A stolen seed gives every secret that its node has handed out, and that thief is the node anyway |
| Relays and unknown key shares | Closed. The agreement hashes the network, the share, the whole ID and the address. A secret is not bound to the address, but each tag covers the target, which the responder checks. Points of low order are refused |
| Replay | Closed. A tag covers the nonce. But the ticket is public and the nonce has 8 bytes, so anyone can collect tags for a day: at 1,000 a second that meets one challenge in 2^38, and only at the peer's own address |
| Restarts | Closed. Secrets follow from the responder's seed. A caller starts without keys |
| Floods | Closed. The quota comes before any agreement, and a responder that gets many offers takes up none. The table has only hosts with a place in the memory |
| Leaves and nodes of shared signatures | Unchanged |

## What the reading raised

- A live host can be silent to a short challenge, if it has gone back a release or has a longer service key. A challenge with one try would have counted it as dead for a day. A key is now dropped at such a silence.
- The tag and the key for votes come from one secret. They are kept apart by length.
- The table is left out of core dumps.

## What is left to an attacker

- **A trickle of shares.** About 30 a second never make a sampler stop, and buy seven agreements a second. We guessed 5 µs a sample, and measured 9, until [chains](hash-chains.md) ended it. The node is still far cheaper than under a flood.
- **Keeping keys from a network.** A lasting flood of shares at every node leaves it signing, as 0.8.2 does.
- **One host's key,** for whoever is on the path. One Answer under another ID has that host sign for the rest of the day.

## On daemons

24 voters of this release and six of 0.8.2 polled each other for 150 s, in a network namespace. Each vote had its sender's ID. A judge
knew who had which address when, and checked each peer and each vote. All these began at once, after 45 s.

| Case | Votes missed | Afterwards |
|---|---|---|
| A kill and a restart; an upgrade from 0.8.2; a longer service key | 1 or 2 each, while it was down | Short again at once |
| A new key at the same address, and later the old one again | Those of seats from before | Long handshakes, as designed |
| Two nodes swap addresses | The same | The same |
| Back to 0.8.2, and up again | The same on the way back, and none on the way up | Short again |
| A node moves. A squatter at its old address relays each packet to it, with and without a new target, and replays its recorded short Answers, with and without the new nonce | Those of seats from before | **Never seated,** after 10,062 relayed replies and 13,292 replays |
| Stopped for 45 s | Those of that time | Short again |
| Its disk is copied to a second address, and both run | None | Both short |
| 600 fresh shares and 150 made-up tickets a second | None | Its kept keys go on |

**None of 221,978 votes was wrong, and no peer had an ID that was not at its address.** A snapshot of a running process was not tried, for lack of a tool. The stop and the copied disk stand in for it.

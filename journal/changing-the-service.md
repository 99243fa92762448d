# Changing the service port and key

## The problem

Both were fixed until a restart. A fork changes them at every node at once, and restarts at once cost a network its votes.

## The design

**Each Answer already proves the pair whole,** and a seat takes both from one Answer. So the node only replaces them, and nothing is new on the wire. A peer has the old pair until that seat ends, which is within the promise of 30 s. To be quicker the node would have to know who has seated it, and be believed when it tells them.

- A longer key leaves room for fewer challenges under one signature, so the challenges of a step that is under way are dropped, and asked again. It does not fit a short handshake either, which costs each peer one more try. Any change ends the hash chains that samplers hold, so each counts a few `bad_signatures` and asks again at once. Twelve samplers in virtual time refused no round through four changes.
- The API needs both fields, or a caller that forgot one would withdraw it.
- **A reload applies them only if the files have changed them.** Otherwise installing a network's file would undo an application's fork. A restart does go by the files, and the manual says so. The state directory does not keep the pair, or an operator could not change it by a setting.
- A router is asked for the new port at once, and keeps the old one until the next renewal. Only the model of a router has been tried.

## Figures

All 16 voting daemons changed at once, to a key of 64 bytes and then to one of 1. Four of them polled meanwhile.

| | To 64 bytes | To 1 |
|---|---|---|
| A pair of nodes last saw the old pair, median and worst | 17 s, 24 s | 17 s, 27 s |
| Peers with half of each | 0 of 1,074 | 0 of 824 |
| Votes lost | 0 | 0 |

A second tester made eight changes 2.5 s apart among daemons of this release and of 0.8.2, with the same result in 1,834 votes.

| One change, median, on two shared cores | |
|---|---|
| Library | 0.3 µs |
| Go client | 162 µs |
| TypeScript | 153 µs |
| JSON from Python, with a new connection and the refusal that gives the revision | 989 µs |
| A reload, with the real AS map | 52 ms |

## Reloading under a CPU limit

A reload had 4 s for its files, which is meant for a hung disk, but checking a map came under it too. Now only the reading does. With the real map a reload takes 3.5 s at a fiftieth of a core, and 6 to 9 s at a hundredth, where the node also lost over half of its votes beside other work.

# Among nodes on a custom Transport, a port that is forwarded late is never found

Fixed. Found by a tester of the connectors, and again by a test that failed by chance. It is what remains of [transport-no-strangers](transport-no-strangers.md).

## How it showed

Among 20 embedded nodes on a custom `Transport`, three homes forwarded their ports 90 s after their start. Nobody sampled them in the next 5 minutes, in two runs. Among daemons that took under 60 s.

## Cause

A home announces itself once a stranger has got in. In a small network it has soon called every peer, so only a knock from another port can be a stranger. A `Transport` has one port. The home then gets the same packets whether its port is open or not.

The same holds for a home whose seeds can't send it a stranger [as it starts](transport-home-calls-first.md): they are down, or have no peers yet.

A seed that has used up its introductions leaves the home a second chance, with the first peers that it calls. Among 45 nodes it has called two thirds of the strangers that those send before they come. In 1 of 241 seeds of `TestForwardedNodeIsCheckedThoughItsSeedHasNoIntroductionsLeft` it had called them all, and was still unsampled after 10 minutes. Daemons knock, so they are spared that.

`TestAHomeThatJoinsNodesWhichCannotKnockIsSampled` failed for that reason. A seeded copy of it among nine peers failed for 7 of 150 seeds, and among 14 for 1. The public nodes, which had long called each other, asked for strangers without end, and so used up the pings that each sends to third parties. A seed and its peer can also rest for 1.5 s together, which was all that the home waited.

## Fix

A node on a `Transport` says in its lists that it has one port. Where over two thirds say so, under 4,096 prefixes:

- A home is announced untested, as a public address already was. Each sample still proves its address and key.
- Under 1,024 prefixes a node stops asking for strangers, so the help is there for a newcomer. That waits 4 s for it.

The seeded copy then failed for none of 300 seeds.

No rule can announce just the open homes. A fair draw calls each of 20 peers about once a second, so an open port and a closed one get the same packets. A second port in the interface would help only those transports that chose to have one.

## Cost

Among such peers a closed home is sampled too, through the holes of its own calls, though its service port may be closed. `sim nat` at 400 such nodes, a fifth of them so closed, kept every promise: attackers got 8.9% of the samples, against 10.2%, and the slowest start took 52 s, against 45. That is one seed. A closed home on a `Transport` starts 2.5 s later.

## What did not work

Homes that are not announced are strangers to each other. So a peer that can't knock had the last home that asked it for a stranger ping the next. It ran on a simulated network of 12 nodes on a `Transport`, with homes behind routers that keep a hole for 2 minutes. Each figure is of five runs of 5 minutes.

| Who pings whom | Three homes forward their ports: found | A lone home: found | One of three closed homes restarts: runs that announce a closed one |
|---|---|---|---|
| Nobody, as now | 0 | 0 | 0 |
| Any home any other | 0 | 0 | 5 |
| The lower address the higher | 2, after 7 to 96 s | 0 | 1 |

Homes ask while their ports are still closed, so they use each other up as strangers. With one direction the lowest home has none. And each ping opens a hole that outlasts a restart, so [a closed home takes the next ping for a stranger's](restart-opens-closed-nat.md). Both ways break the promise that a closed home is not announced, so neither was kept.

## Test

`TestAPortThatIsForwardedLateIsFoundWhereNobodyKnocks` and `TestPeersThatCannotKnockLeaveTheirHelpToANewcomer`.

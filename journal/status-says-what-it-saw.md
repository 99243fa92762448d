# `status` says what it has seen

## The problem

`status` called a node reachable or unreachable, and was wrong in four open bugs: [a lossy link](bugs/closed/lossy-probe-clears-closed-home.md), [a patient liar](bugs/open/patient-liar-opens-closed-home.md) and [a forgetful contact](bugs/open/forgetful-contact-passes-for-stranger.md) had closed homes called reachable, and [an open one](bugs/closed/open-port-never-confirmed.md) was called unreachable. Each earlier fix had added a test with extra sockets: the probe, its second stage, and the summons. They decided only that word. Whether a node announces itself never depended on them.

No passive rule can be right. A contact can hold its hole open with packets that expire in the router, and so be forgotten by the node and not by the router. Attackers in a tenth of the prefixes can hold as many holes as they like, so no count of strangers helps. In a small network an open port and a router that filters by address get the same packets.

## Options

| Option | Verdict |
|---|---|
| Keep the verdict, with the probe and the summons (0.8.2) | With 20% loss, 3 of 40 closed homes were called reachable, before the last fix. With liars, a closed home was for 100% of the time among 2,000 prefixes, 91% among 4,096 and 19% among 6,000 |
| "Reachable" if a stranger or a knock came in two minutes | Prototyped: 467 lines fewer, and wrong in more cases than before |
| **Facts, and no verdict** | Built |

## What it says

- From how many prefixes peers have seated the node in two minutes. Prefixes, since ports and hosts cost an attacker nothing. It counts exactly, up to 100, in 1.6 kB.
- When a caller "that it had no record of" last got through. That is true of a liar too. If there was none it says "none seen yet", since the filter of contacts can hide a stranger.
- That peers "have not lately confirmed" the address, with what to open, when the calls that test it stay away. It does not say why they did.
- Otherwise "Nothing to do if you have opened UDP port 7946". Any warning displaces that sentence, so the `Address` line also says to keep the port open.

A firewalled host of a small network used to be told that there was nothing to do. It is now told to open its port, wherever peers knock.

The metric `unreachable` keeps its name, since alerts that use it would otherwise fall silent unnoticed.

## Where no peer can knock

A home takes the lack of knocks for a closed port, if its peers say that they knock. They said so if they had a socket, though a firewall might drop every knock.

| Option | Verdict |
|---|---|
| Announce every node of a small network | Not built. Closed homes would be announced wherever knocks work, too |
| A peer goes by its kernel's error (254bc787, e4078dda) | Built earlier. A firewall on another machine gives no error |
| A peer counts the knocks that get no reply | Not built. Closed homes ask for the most knocks, so that count says little |
| **After such a knock it knocks at slot holders, until one replies** | Built. It says OnePort after five in vain, about 12 s |

That costs at most a packet a minute, and a socket for up to 2 s after each knock.

The first model of it failed: the home was exempt from its trial, but no longer new, so it announced itself only in its pulls. It now announces itself anew when most lists come to say OnePort.

## What else went

The node also had peers visit an advertised address with another IP, and kept a filter of who had named it. That too decided only the word. Visits now test only a port of the node's own router, where they choose the port to sign for, or the advice.

The flag Unmet is still sent, since a young node of 0.8 waits for it. Peers still grant what its probe and its summons ask.

## Results

The testers' scripts ran on real daemons, with a stand-in for the old word (`journal/finds/old-word.py` at eae55c50). It takes the most hopeful report, that peers sample the node and nothing is amiss, for "reachable", which is stricter than the old verdict was.

| Case | Result |
|---|---|
| A port closed or carried elsewhere among 3,500 prefixes, a mapped port behind a firewall, a firewalled host, and restarts behind closed routers | Each was told what to open, at the script's first reading |
| A late forward among 1,100 prefixes | Noticed in 1 to 4 s |
| Homes of eight kinds under faults | None of 24 recoveries was late |
| Liars' holes, and a lossy router that filters by address (`journal/finds/true-statements.py` at eae55c50) | The first home was told after 68 s. None of 398 readings was false. Neither is warned from then on, and only the reminder names the port |
| Every peer's firewall drops its knocks | All of 20 sampled the open home 12 s after its port was forwarded. On 0.8.2 none had in 140 s |
| Homes of 0.8.2 among new peers | The two open ones said reachable, and the closed one unreachable |
| A neighbour holds the node's port | The stand-in fails the script: the node is sampled at its detour, which no stranger can enter. `status` says only that it is sampled, which is true |

`TestRouters`, `TestPortMapping` and the other tests on real routers pass.

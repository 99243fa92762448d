# Where things live, and what they are called

## The problem

A review of 0.8.2 found the layers sound, but hard to see. By 0.9.1 the root had 53 Go files, of which 30 were tests. `internal` held both what the root package uses and what uses it. `test` mixed checks of the manual, which take seconds, with daemons in namespaces. `pace`, `claim` and `trial` each named four or more unrelated things. And the few open bugs stood among 650 files.

## The layout

| Folder | What it holds |
|---|---|
| The root | 15 files of the library, its examples, and one test with the hook that it needs |
| `internal/node` | All that the root package uses: `protocol`, `host`, `policy` and `report`, lowest first |
| `internal/api` | What the daemon and its client share. It stands on the root |
| `internal/testnet` | The network in memory, for `peersampletest` and `test/harness` |
| `test` | The repository's own rules: layers, links, open bugs, and the protocol's page |
| `test/node` | The library's black-box tests and benchmarks |
| `test/system` | Real daemons, in namespaces and beside earlier releases |
| `journal/bugs/open`, `closed` | Open has the bugs that are open, and the limits that the manual links to |

`TestImportsRunOneWay` fails for an import that runs upward, and for a package in `internal` that has no place in this table.

No public path or name has changed. `go test -list` gives the same names before and after, and each moved test runs in the same steps of CI.

Three pieces of logic left the root for `internal/node/host`: the dialling of `Follow`, the places of `InboundGate`, and the way in which a stream carries on from the last. The rest of those files, and six small ones, joined the file of what they serve.

## Commands for older commits

An entry of this journal may name a path as it was then. At 0.9.1 (eae55c50) and before:

| Now | Then |
|---|---|
| `./internal/node/protocol/...`, and `host`, `policy`, `report` | `./internal/protocol/...`, and so on |
| `./test/node` | `.` |
| `./test/system` | `./test` |
| `internal/testnet` | `internal/memnet` |
| `journal/bugs/open/X.md`, `closed/X.md` | `journal/bugs/X.md` |

## What stayed

| Option | Why not |
|---|---|
| `test/harness` in `internal/testnet`, as the review proposed | Only tests use it, so `test` is its place. The tests of `libp2p` import it and `internal/knownbug`, and that module requires an earlier commit of the library, which has only these paths |
| `WhenDue`'s held rounds, and the schedule of polls, in `internal/node` | They read and make the root's public types. Below it they would need type parameters or copies of those types, and be harder to read |
| No test at all in the root | `TestTheNextRotationCuresAnyHistory` must know when a peer's file has come into force. To wait by the public API would change the times of its seeded histories |

## One word, one meaning

A **pace** is the samples a second that a caller takes. A *paced* pipe keeps its name, since that is a header of the API. A **trial** times the uplink. To **claim** is to say something without proof, and no type has that name. The audit is a program apart, and calls its scenarios trials.

| Package | Was | Is |
|---|---|---|
| `client`, `server` | `pace`, which asks for a stream's events | `flow` |
| `pipe` | `Pace`, its frame | `Ask` |
| `view` | `pace`, what a user has lately taken | `usage` |
| `poll` | `pace`, how often voters ask | `norm` |
| `learn`, `poll`, `driver` | A pace of pulls, queries or polls | A rate |
| `reach` | `soundingPace` | `soundingSpeedup` |
| `driver` | `pacer` | `aligner` |
| `view` | A user's `claim` | The seats that it wants |
| `poll` | A query's `claim` | `priority` |
| `reach` | The `claim` of a proof | `goal` |
| `sign` | `Claim` | `Signed` |
| `portmap` | `claim` | `grant` |
| `census` | `claim` | `fileAnswer` |
| `presence` | An address on `trial` | `probation` |
| `netfile` | `Chain.Trial` | `Chain.Fork` |
| `view` | `trialRound` | `dryRound` |
| `poll` | The `trial` of a batch of two | `tryTwo` |

The names of tests stay, since bug files cite them.

## Logic that stood twice

| Found | Outcome |
|---|---|
| A running share, in `view`, `learn`, `reach` and `presence` | One function, `limit.NoteShare`. Its arithmetic is the same to the bit, and two simulations of 100 nodes wrote the same files before and after |
| `Grouping.ASMap` had a type that users could not name | `peersample.ASMap` names it. Another type would break programs of 0.9.1 |
| The node and the server each hold the places of abandoned queries | Both stay, since they guard different things. The node's total keeps late replies from filling its socket, also in a library, which has no server. The server's count keeps one process from using up that total, and the node knows nothing of processes. [It once did](cheaper-votes.md#two-cuts), for 91 more lines |
| Two of the five maps of `plan.Tally` are caches | They stay. A plan counts its prefixes again at each arrival and departure, and they made that twenty times faster under a map (7273ac3f) |
| A search for runs of six equal lines | Of the 200 largest pairs, the product's are generated code, imports, lists of fields or flags, and two calls with their error checks. None was worth a function |

# Tests changed for hash chains

A second reader's verdicts, from the diff of fe5d76aa to f465128e, and a trial on daemons at d6896d6d.

| Tests | Verdict |
|---|---|
| `TestSamplersAgreeOnlyIfBothAreOldAndVotersAtOnce`, `TestASamplerAgreesOnlyWhereMostPeersAreOld` | Rule replaced: no sampler agrees a key. `TestOnlyVotersAgreeKeysAndOthersStartChains` names the exact forms for each pair, and is as strict |
| The rest of `kept_test.go` | The same cases, with a voter for the old sampler. A flood of shares now buys a sampler no agreement, which is stricter |
| `trickle_test.go` | It showed a bug that has ended. The flood's test has its rate of 32 a second, and allows none |
| `tamper_test.go` | Stricter by two more proofs. **Weaker for a link,** which leaves HasFile, SameFile and Warning unproved. Only someone on the path can change them, and the protocol says so |
| `second_test.go`, `second_polls_test.go` | Samplers must use a link, and the tag is demanded among voters. Nothing is lost |
| `population_test.go`, `keyring_test.go` | The model follows the rule; a name has changed |

## What the reading found

The first form made the anchor its leaf's sibling, and the challenger could not tell it from a neighbour's leaf. Someone on the path could strip the flag, and have a nonce of its own put there. It chose both that leaf and the link that was to match it, so 2^64 hashes would have let it answer for a peer that had gone. 949559b4 hashes the anchor into the leaf.

The reading missed that 0.8.2's voters set the flag which then marked an anchor. A trial beside that release found it.

## On daemons

Fifteen daemons on loopback sampled a played peer, which gave them 106 anchors and 276 links. It then lost its key, and met their challenges for 35 s with 47,830 forgeries: its last link, that and the anchor renumbered, the challenger's own link, and its last signed Answer. No daemon returned it for any of those challenges, and none showed a link in two requests. A challenger that renumbered its own link 1 got no link 2 from a daemon.

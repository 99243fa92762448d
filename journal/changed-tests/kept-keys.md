# Tests changed for kept keys

A second reader's verdicts, from the diff of 7b3a4410 to 866b5552. The reading of the design is in [a file of its own](../kept-keys-review.md).

| Tests | Verdict |
|---|---|
| The nine of `pairs_test.go` | Rule replaced, by `kept_test.go` and `keyring_test.go`. Each has a successor that is as strict: a key that serves until either end changes, altered and old proofs, another's Answer, an offer that proves only one ID, a flood of shares, and the table's bound. They are stricter in trying the box and the tag alike, an ID's negative, and a vote in a box's place |
| The six of `doubt_test.go`, four of `answer_test.go`, one of `wire_test.go` | Deleted with their rule, which was for Answers without a token. The claim that matters, that a leaked echo answers nothing, is held by `TestWhoeverLearnsAChallengesEchoCannotAnswerIt` and `TestEachFormOfAnswerNeedsItsOwnFormOfTheNonce` |
| `tamper_test.go` | As strict. It changes each byte under each of the three proofs that are left |
| `TestASealingPeerIsNeverAskedToSign`, and two of `wire/poll_test.go` | Deleted with signed votes, which can no longer be sent or read |
| `forgery_test.go` | Stricter. It has the new kind of query, and no bit of a reply is exempt any more |
| `flood_test.go`, `overload_test.go`, `defences_test.go`, `pace_test.go` | The same limits, with tickets in place of signed queries. A ticket counts once toward a quota, as those did |
| `test/uplink`, `links_test.go` | The same limits and links, with replies that make packets of the same size. **A little lighter** where a reply had 1,000 bytes: its packet now has 1,059 for 1,097, since no vote is longer |
| Upgrades, joins and votes across releases, `TestRoutersAmongOldPeers` | Narrower, with the rule: a release works beside the one before. Stored state is still opened from every release |

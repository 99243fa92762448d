# Tests changed for a stream's query, and for a freeze on a slow link

A second reader's verdict, from the diffs of draft 11, draft 14 and draft 26. It ran none of these tests.

| Test | Verdict |
|---|---|
| The fake client in `server/poll_test.go` | **As strict.** It reads the query where the node now does, and no assertion has changed. A server that passed no query would crash it. The fake can't show that the node reads it after dating the poll, which the new `TestNoPollHasAQueryThatWasReplacedBeforeItWasAsked` does |
| `TestASlowLinkHidesNoLongFreeze` | **Weaker than it was for 24 minutes, and new since the last release.** Its short freeze is now longer by the link's delay and half a second. The rule that saw shorter ones could void proofs on a starved host, and was taken back. So the test states what the product does, and a freeze of up to that length still passes unseen on a slow link, as it did before |
| `TestADelayThatComesGoesOrChangesSidesIsNoFreeze` | **Stricter.** It keeps the three delays, and adds those that change sides. It has one seed, for three |

# Small errors in the manual and around it

A tester who followed the manual as a newcomer found these. The ninth, a leading zero, has [its own file](leading-zero.md).

| What happened | Fix | Test |
|---|---|---|
| The rehearsal's `PEERSAMPLE_API` kept killed nodes from starting again | Each node is given its own `--api` | None |
| `edit` and the timer missed `min-prefixes=11`, since they matched one spacing | They match any | `TestTheRunbookEditsAKeyHoweverItIsSpaced`, for `edit` |
| The timer's "at most 2%" was 6% of a floor of 16 | The page says "or by one" | None |
| `cloudshare` looked for a relative file in `bench/` | The page gives a whole path | None |
| A file that ends in a comment's digit was refused as cut short | A comment is no number. A last number still needs its newline, since nothing tells `60` from a cut `600`; the manual says so | `TestCutInsideANumber` |
| `sudo peersample check` passed a file that the service can't read | A bare `check` gives up root for the service's user, and the package's upgrade checks as that user | `TestRootChecksOnlyWhatTheServiceCanRead`; none for the upgrade |
| A sound seed was called `unreliable`, which the page explained as many dead peers | Only the peers that are new to the node are tried, so one is enough. The page says what the word means; the node is unchanged | None |
| A program did not build after `go get` | The page adds `go mod tidy` | None |

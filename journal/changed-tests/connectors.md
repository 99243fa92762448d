# Tests changed with the connectors' fixes

| Test | Change | Reason |
|---|---|---|
| `await` in geth's tests | It waits a minute, for 20 s | It runs in real time |
| `TestASilentOrEndlessReplyIsAMissingVote` | The poll's own clock stands still. Its wait and its assertions are unchanged | A stall of the test would else give `ErrExpired` for `DeadlineExceeded` |

# Tests changed with the connectors' fixes

| Test | Change | Reason |
|---|---|---|
| `await` in geth's tests | It waits 30 s, for 20. A second reader refused a minute, which spans a second dial | It runs in real time |
| `TestANeighbourThatWasLongAwayIsDialledWithoutBackoff`, whose backoff is five minutes | It waits a minute, for 20 s | It runs in real time |
| `place` in gossip's loads | It can have a host publish without subscribing | For the new loads. The others are unchanged |
| `hoodOf` in gossip's tests | Its peers have their prefixes | The mesh is now chosen by those |
| `TestASilentOrEndlessReplyIsAMissingVote` | The poll's own clock stands still. Its wait and its assertions are unchanged | A stall of the test would else give `ErrExpired` for `DeadlineExceeded` |
| The kit's and the testbed's attackers under `rekey` | Where nodes poll, a fake keeps a key that its victim still holds | [Their lies did not count](../bugs/closed/kit-rekey-silences-lies.md). A small network that polls now hardly sees a key change. The simulator still does |

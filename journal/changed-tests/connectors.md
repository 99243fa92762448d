# Tests changed with the connectors' fixes

| Test | Change | Reason |
|---|---|---|
| `await` in geth's tests | It waits 30 s, for 20. A second reader refused a minute, which spans a second dial | It runs in real time |
| `TestANeighbourThatWasLongAwayIsDialledWithoutBackoff`, whose backoff is five minutes | It waits a minute, for 20 s | It runs in real time |
| `place` in gossip's loads | It can have a host publish without subscribing | For the new loads. The others are unchanged |
| `hoodOf` in gossip's tests | Its peers have their prefixes | The mesh is now chosen by those |
| `TestASilentOrEndlessReplyIsAMissingVote` | The poll's own clock stands still. Its wait and its assertions are unchanged | A stall of the test would else give `ErrExpired` for `DeadlineExceeded` |
| The kit's and the testbed's attackers under `rekey` | Where nodes poll, a fake keeps a key that its victim still holds | [Their lies did not count](../bugs/closed/kit-rekey-silences-lies.md). A small network that polls now hardly sees a key change. The simulator still does |

## A second reading

By a tester who did not write the changes. The first row, the list and the first remark have since been acted on. The second remark is [an open bug](../bugs/open/geth-relay-takes-key.md).

| Test | Verdict |
|---|---|
| `await` in the go-ethereum adapter's tests, a minute for 20 s | **Less strict, and the old one was not wrong.** 20 s was under the pause of 32 to 35 s before a second call, so the tests also showed that the first call succeeds. With a minute, `TestHonestCallersGetIntoAServerThatSybilsHadFilled` passes if the gate turns an honest caller away once. The new test of the gate waits 80 s, and so does not show that either. With 20 s put back, the file's tests passed five times in 1.2 s in all. 30 s would keep the claim |
| `TestASilentOrEndlessReplyIsAMissingVote`, whose poll's clock stands still | The assertions are the same, and the reason is sound. A little is lost: it is the package's only test that wants `DeadlineExceeded`, and it can no longer notice a silent peer holding a poll until a second after its wait, which would now void every vote |
| `place` in gossip's loads | As strict. The new field is off in the old loads |
| `TestSessionsThatAreOutOfStepDoNotEndEachOtherForEver`, `scriptedDaemon`, the poller's `script` | As strict. They follow new signatures, and their defaults are the old values |
| `tell` and `hostileNet` in the go-ethereum adapter's tests | Only moved |
| Three tests of neighbours in the server, now in virtual time | As strict. Apart from indentation, only the wrapper is new |
| `.ci/install` | Stricter: it also runs a test of each adapter with the library that it requires |
| The kit's and the testbed's attackers under `rekey` (`KeepKeys`) | The old ones were wrong, since their lies did not count. But a fake that is asked every 30 s now never changes its key, so a small network that polls hardly tests a change of keys. The bug's file says so. The list of changed tests should too |
| `TestANeighbourThatWasLongAwayIsDialledWithoutBackoff`, a minute for 20 s | Still tells what it claims, if the backoff is five minutes as the record says |
| `hoodOf` in gossip's tests, whose peers have prefixes | As strict. Only the input is fuller |

No script in journal/finds concerns these fixes.

Two remarks on the new `TestAttackersHaveNoMoreOutboundPlacesThanSlotsWhateverTheyPublish`:

- It compares connections with slots only at the fifth look of each step, after the handover. Its mean has wide slack, since the tricks leave about two thirds of the attackers' slots unconnected. So it would not notice a gain of two points from handovers.
- It counts only outbound connections, and no honest server in it follows neighbours. So it can't see a liar who publishes the server's own key and relays its neighbours' calls.

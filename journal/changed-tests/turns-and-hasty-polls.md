# A second reading: far callers' turns, and hasty polls

The reader wrote neither change. It read the tests' differences from fe5d76aa, and tried the second on daemons.

| Tests that went | What took their place | Verdict |
|---|---|---|
| Four of `server/revision_test.go`, that a far caller's change is made by its third try | One that a far caller holds up no near one, and gets in at its first pause | **The promise is gone, and the test is strict for what is left.** A caller that changes a subject within each round trip of another now starves it. The tests that no late change is made are unchanged |
| `poll/abandoned_test.go`, `test/overload/shares_test.go` and `server/process_test.go`, that hasty clients leave a voter its share | `server/pollshare_test.go`, with five crowds of processes beside a voter | **As strict between processes, and weaker within one.** It runs against a model of the node, and not the node |
| In `TestPollsThatEndBeforeTheirRepliesCanComeAreBounded`, that a patient poll is not refused beside hasty ones | A lower bound on the queries as well | The same weakening. Callers of the library, or of one process, can now use up each other's places. They are refused, and get no wrong vote |
| The owner `Process` in `payers_test.go` | | The field is gone. The other two are tried as before |

## On daemons

Among 13 daemons on loopback, six processes asked one for polls of 20 and of 1,000 with a timeout of 1 ms, from three threads each. 644 of their 5,120 calls were refused. A voter beside them had all 12 votes in each of 40 polls.

At two daemons among 12,000 prefixes, a reader of `Polls` slept for 1.3 to 2 s after every 20th result. Results kept coming, and none was marked as too soon. Two of 10,400 places had an address and an expiry of the last 20 rounds. One host that is drawn twice in a step would do that, about as often, but it was not confirmed. A policer was not tried.

## Votes with a tag

The tag of a vote and that of an Answer are under one secret. A vote's message starts with its length, whose first byte is under 5, and a transcript with a letter, so neither can pass as the other. A reply of the other kind than its query asks for is refused. The reader found no hole.

The audit's trial `outage` ran at d9aeb87f: 80 voters, six of them of 0.8.2, behind a link that forged 350 proofs a second. **All 1,752,680 votes were true, and all 4,122,780 samples had the right ID.** It had three cores, which starved it for up to 11 s, so its checks of time failed.

It ran again at f2b3280a, on four cores of a machine whose load was 195. All 2,109,280 votes were true, and it served through the loss. **But when the 18 came back it was starved, with stalls of up to 17 s, and all 80 still refused at times 60 to 80 s later.** We don't know whether the machine or the daemons' own work caused that. A fifth of its Answers were boxed, which is more than its changes of ID explain. It needs a run on idle cores.

## Longer pauses

`TestLongPollsLetANodeAddATwentiethOfTheirTimeAndUpToEighteenMilliseconds` states the new rule's bound, and the test of 10 ms is unchanged for short polls. No test now bounds a long poll's added wait by 10 ms. That rests on the measured medians.

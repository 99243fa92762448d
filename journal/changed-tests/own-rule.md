# Tests changed for a team's own rule

A second reader's verdicts, from the diffs. The decision is [a team's own rule](../own-rule.md).

| Change | Verdict |
|---|---|
| The harness's voters have their polls delayed by the port, not by a timer for each | As strict: the same packets get the same delay. The meddler and the record of what was sent now see a poll as it leaves, not as it arrives, and packets of one instant keep their order |
| `swampedPort` holds its own `t` | As strict |
| The lab's `TestMain` can act as a voter | It only adds a role, for one exact first argument |
| `WaitReady` waits in `Driver.Await` | The same result in each of its three cases |
| `TakeQueries` waits there too | The exchange after the wait reports an ended context before it takes anything. A context that ends just after an empty exchange gives no queries and no error, and the next call reports it |

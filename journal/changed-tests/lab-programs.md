# A test of the lab's programs

| Test | Change | Why |
|---|---|---|
| `TestAProgramVotesAndIsKilledWithItsNode` | A program has outlived the run if its number's command line is that of this run's voter. Before, any process or thread with that number counted | It failed once in CI. The lab reaps each program before it goes on, two of them 20 s before the check, and the machine has only 32,768 numbers. So the number had probably been given out again; that was not reproduced. With the lab changed to leave its programs running, the new check fails |

**Second reading.** Sound. A program that is left running keeps its arguments, so the check is as strict for what it guards.

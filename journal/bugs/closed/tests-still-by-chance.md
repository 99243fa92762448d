# Four tests that can still fail by chance

Fixed for the second, and in part for the first. A search for such tests found them, after [one had cost a landing](quiet-node-test-by-chance.md). It ran each cheap test thousands of times, but the slowest only 8 to 85 times. No limit was moved.

| Test | Failed | What is known |
|---|---|---|
| `TestVotersOnNarrowLinks` | In 3 whole runs at loads over 130, and in none on an idle machine | A daemon that is stalled behind a policer [does lose votes](stalls-pass-for-a-full-link.md). CI now runs the tests in real time before its heavy work, not beside it, and [the test measures stalls](k95-stalled-machine.md) |
| `TestPolicerThatAllowsTheMeanRateHaltsNoNode` | 1 of 508, and none of 2,100 with tracing | Fixed: [a batch of answers emptied the policer](answers-empty-policer.md) |
| `TestFourNodesAreToldThatEightAreNeeded` | 1 of 6,397 | A refusing node did not challenge one peer for 25 s, and [quoted 2 prefixes for 3](k12-wrong-counts.md). That is chance: it draws each peer once in 2 s, at random. In 50 modelled hours one of four nodes did so at 1 step in 22,000, as arithmetic predicts. Faster draws would load the seeds in a launch, and the memory's size would count a node with two addresses twice. Neither was built, and [the test is now seeded](k97-chance-or-seed.md) |
| `TestNoCrowdOfProcessesHurtsAnother` | 1 of 30, at a load of 134 | A newcomer's stream ended. The Go client [did not call again](client-gives-up-at-a-hang-up.md), and now does. The test runs before the heavy work too |

## Cost

CI takes about 3 minutes longer.

# A delay that jumps all the time can pass for a full link

Seen once, by [running seeded tests on other seeds](../../seeded-tests.md#the-other-packages), in virtual time. It was not traced further, and has no test that is expected to fail, since finding a seed takes about 20 simulated hours.

A voter has a link of 1 Mbit/s with room to spare and a queue of 30 ms. Its delay jumps by 400 ms, over and over. In one hour of 20 it took the link for full, and shed 18,790 queries in about 4 minutes. It then recovered by itself. [A stated rate](../../../docs/reference.md#settings) needs no measuring.

```sh
go test ./test/uplink -run ShortQueueIsNotFullBecauseItsDelayJumps -seed 941000
```

# One budget each for memory, descriptors and strangers' CPU

Each limit of the API had been tested alone. A tester of the limits multiplied them, and found that [names took a daemon to 399 MiB](bugs/closed/many-names-pass-memory-cap.md), [the status page took its polls](bugs/closed/status-page-starves-node.md), and [a flood its descriptors](bugs/closed/flood-takes-all-descriptors.md). In each the bound was a count of things whose cost varies.

## Callers' records

A record has 20 bytes for each seat that its caller has met. A usual caller's takes 14.3 KB, or 18.9 in the largest view, and one for rounds of 1,000 over 200.

| Option | Verdict |
|---|---|
| Admit a record only while there is room | Not enough: those that are in go on growing. It would also let large callers keep usual ones out |
| Take the record of whoever is dealt over the budget | It would mostly hit usual callers, who ask most often |
| **Take those of the caller that has the most** | Built. 15 MiB hold all 1,024 usual callers, or 830 in the largest view |

A caller that loses its record counts as unstated for 26.5 s, so that records don't churn at each round. Two steps keep `TooSoon` true. Its seats become known to the unstated, and its next record recalls theirs. The test fails without either.

A first round is kept until the second, as 8 bytes a seat, in a queue of 1 MiB that empties as the seats end. One bit for each slot would be smaller, but would stay for good, and lose the order in which the seats were picked. A caller whose first round is pushed out recalls the seats of the unstated.

## Results

Reaching all the limits at once showed three more holders of memory:

- A slow stream kept its last result, of up to 1.3 MB, in three places: for reuse, behind the head of a slice, and inside `iter.Pull2`. The tester had seen 122 MiB with 60 such streams.
- A result gave up its poll's places before it waited up to 10 s for one as a reply, so nothing bounded those that waited. It now keeps them, and waits only until it is stale. So a process that leaves large results unread uses up its own places: in such a case 21 of its 60 other polls were refused.
- The loop's outbox grew by `append`, and its earlier packets kept each old array alive. Queries of 9 MB took 33 in a daemon, and 106 in a test. It now grows by chunks.

[finds/all-limits-at-once.py](finds/all-limits-at-once.py) has nine processes load a real daemon among 12,000 prefixes for a minute, with queries and replies of 1,024 bytes. They pass the limits on connections, streams, polls, takes, large replies, names and scrapers. It measures the resident memory, program and all, and sets no cap. It has no gRPC, neighbours or AS map. Its last version also leaves streams of votes unread, has peers ask for votes, and demands that each load is served in part and that the excess of polls is refused by name. Beyond the limit on connections the daemon only hangs up.

| Code | Peak, MiB |
|---|---|
| Records of 20 MiB, and first rounds of 2 | 100, on busy cores |
| And no result kept by a slow stream | 116 and 102, on busy cores |
| And results that keep their places | 136, and 116 with a profiler |
| And the outbox in chunks | 103, with a profiler |
| **And 15 MiB and 1** | **84, 78, 78 and 94**, the last two with the later loads. 78 with only the large polls, unread rounds and names |
| And a soft limit of 72 MiB for 64 | 86. Not kept |

150 s later the daemon has 35 to 39 MiB, for 23 before the load. The script allows 15 more, and so failed in its last run. One more run, with a profiler, peaked at 90 and ended at 44. In profiled runs the live heap was back at 5 MiB, for 2, of which the 2,560 names are 2.3. The rest is the runtime's own tables, and pages of the program.

The first three rows differ mostly by how much load got through. For that reason 0.9.1 shows only 102 here, on busy cores: its callers of many names were too slow to fill their records. The last step gains more than its 6 MiB. With a live heap near the soft limit the collector took half of the thread, the runtime then throttled it, and the heap overshot.

A second tester then reached 124 MiB at the third row's code, with [idle pipes and waiting schedules](bugs/closed/waiting-schedules-keep-results.md). That case now gives 78. So the bound is measured on two mixes of load, and is not a sum of budgets that is known to be under 100.

Counting large records three times over was considered, so as to keep 20 MiB for usual callers. It would have passed this script, and not callers of rounds of 50.

By reading, one holder is in no budget: a name keeps about 300 bytes for each of up to 128 streams that it has had open at once. Filling all names so would take some 300,000 streams. That was not run. An older script of 150 names with 48 schedules each left 18 MiB more than before, 15 s after their end.

## Descriptors

The API has half of the limit, and the metrics port three parts in 32, as before. The queues of awaited peers get a quarter, or less if that would leave the node under 32. They are counted for the whole process.

## Strangers' CPU

The page and the metrics may each take a fiftieth of the time, with a burst of 100 ms. A cache of a fixed age was the other choice. But it would make every scrape old, and its cost would still grow with the network.

The door's rate was left as it is. A slower one would let a flood keep probes waiting, and so have a sound node restarted.

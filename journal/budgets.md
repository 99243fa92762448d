# One budget each for memory, descriptors and strangers' CPU

Each limit of the API had been tested alone. A tester of the limits multiplied them, and found that [names took a daemon to 399 MiB](bugs/closed/many-names-pass-memory-cap.md), [the status page took its polls](bugs/closed/status-page-starves-node.md), and [a flood its descriptors](bugs/closed/flood-takes-all-descriptors.md). In each the bound was a count of things whose cost varies.

## Callers' records

A record has 20 bytes for each seat that its caller has met. A usual caller's takes 18.5 KB in the largest view, and one for rounds of 1,000 over 200.

| Option | Verdict |
|---|---|
| Admit a record only while there is room | Not enough: those that are in go on growing. It would also let large callers keep usual ones out |
| Take the record of whoever is dealt over the budget | It would mostly hit usual callers, who ask most often |
| **Take those of the caller that has the most** | Built. 20 MiB hold all 1,024 usual callers |

A caller that loses its record counts as unstated for 26.5 s, so that records don't churn at each round. Two steps keep `TooSoon` true. Its seats become known to the unstated, and its next record recalls theirs. The test fails without either.

A first round is kept until the second, as 8 bytes a seat, in a queue of 2 MiB that empties as the seats end. One bit for each slot would be smaller, but would stay for good, and lose the order in which the seats were picked. A caller whose first round is pushed out recalls the seats of the unstated.

## Results

Reaching all the limits at once showed two more holders of memory:

- A slow stream kept its last result, of up to 1.3 MB, in three places: for reuse, behind the head of a slice, and inside `iter.Pull2`. The tester had seen 122 MiB with 60 such streams.
- A result gave up its poll's places before it waited up to 10 s for one as a reply, so nothing bounded those that waited. It now keeps them, and waits only until it is stale.

## Descriptors

The API has half of the limit, and the metrics port three parts in 32, as before. The queues of awaited peers get a quarter, or less if that would leave the node under 32. They are counted for the whole process.

## Strangers' CPU

The page and the metrics may each take a fiftieth of the time, with a burst of 100 ms. A cache of a fixed age was the other choice. But it would make every scrape old, and its cost would still grow with the network.

The door's rate was left as it is. A slower one would let a flood keep probes waiting, and so have a sound node restarted.

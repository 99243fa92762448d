# Even shares of the places of polls

## The problem

A query that is given up keeps its place for 331 ms, or [short polls flood the node's socket](bugs/closed/short-polls-halt-node.md). One client can take all those places. Three fixes in a row gave each client and each process a reserve, and ranked them as new, patient, hasty or modest, in 232 lines. A caller was hasty if its last poll had under half of its replies, which also fits a voter that ends a poll early or has just lost its link. [Hundreds of slower processes](bugs/closed/many-hasty-processes.md) then came before it. And a reserve was 400 peers a second, where 50 polls of 20 need 1,000.

## Options

| Rule | Verdict |
|---|---|
| Ranked reserves (dc743fb) | Beside 300 hasty processes a daemon refused 88 of a voter's 320 polls |
| Hold each place within the server's share for a process | Not built. That share is 7,168 of 8,192, so two hasty processes would shut a voter out. The tests have up to 80 |
| **An even share for whoever holds places** | Shipped |

While queries that were given up leave no room, a poll starts if its caller then holds at most its share. That is 6,144 places, divided by the processes that hold any and then by that process's clients, and never over 2,048. The node remembers nothing of a caller whose places have lapsed. The server only passes on the name of the process.

## Results

In `poll/abandoned_test.go` the voter gives up every query, which is the worst that ending early can do.

| Hasty processes | The voter's polls a second, and timeout | Refused |
|---|---|---|
| 0 | 250, short | None |
| 15 | 50, short | None |
| 150 | 4, short | None |
| 300 | 4, short | Half |
| 300 | 50, over 331 ms | None |

On 24 daemons that shared three cores, twelve processes polled one daemon with a timeout of 10 ms, and a voter four times a second with one of 250 ms. None of its 240 polls was refused, nor any round. In one run all 240 had 15 votes, as at dc743fb. In another, beside a compiler, 236 had, and the socket overflowed once.

## Cost

A crowd of hasty callers can give up about 18,000 queries a second, where the reserves allowed about 13,000. One caller gets 6,200.

## A second reading

The ranking was to go only if the fault tests held without it, and one did not. A process that made thousands of new hasty clients a second had the short polls of its own sound client refused too. That test's timeout had been raised from 300 to 700 ms, which avoided the case.

It is back at 300 ms. A process's first polls now divide its share apart from its later ones, which takes one bit for each client and no judgement of it. Counting them as a process of their own failed another test: it halved the newcomers' share. A process that is hasty in both ways can hold two shares, within the same bound of 16,384.

[Hundreds of hasty processes](bugs/closed/many-hasty-processes.md) had been called a limit. Places are left over in that case, so it is listed as an open bug again. The other tests of reserves were only moved or renamed, but for those of the server's table, which is gone.

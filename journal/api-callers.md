# Whose rounds are whose

## Problem

Rounds are independent only within one user of a node. At b3da1c1 all callers of `Poll` were one user, and each stream began a new one. Among 1,000 nodes 20 rounds then met 245 to 277 peers, where independent ones meet 332.
So the server must give each caller its own user, and the same one every time. But a caller can be a connection, a pool of them, or a script that starts a process for each round.

## Options

| A caller is | Verdict |
|---|---|
| A connection | Polls overlap, so one voter takes several. A script gets a new one each time. |
| A process | It joins two clients in one program, and splits a script. |
| What the caller says, in a header | Right where it is used, but a default must be safe. |
| **The most particular of those that comes twice** | Built, 80e29c3. A new name borrows the user of the next more general one: header or connection, process, parent, process group, anyone. It takes that user over if it comes again. |

Only the last was built. It needs no clock, and never asks whether a process lives. A user is not lent while its last caller is still connected, so two clients that start together do not share their first round.

## Result

Eleven callers used one daemon at once for 60 s, among 1,000 nodes, at about four rounds a second each. They were: one schedule; `NextQuery`; a new schedule each round, from Go and from Python; `Poll` beside `Sample`, and that `Sample`;
another client's overlapping `Poll`; a new client each round; and scripts that ran curl for `Poll`, curl for `Sample`, and `peersample poll`.

In six runs, 20 rounds of a plain schedule met 334 to 337 peers on average, and those of every other caller were within 0.4% of that, but for Python's. When all eleven start at once, a script's very first window can be 4% short, while its names settle.

Python's streams were 0.6 to 2.2% short. The first guess was a race between the close of one stream and the opening of the next. But the test kept each stream open until its second poll had been dealt, and never read that one.
With a longer interval it was within 0.2% in two runs. A round that is thrown away still uses up its peers' turns.

## Limits

Two unnamed HTTP/1.1 callers of `Poll` in one process look like one pool, and count as one. So do two scripts with one parent. The packaged service cannot read a client's parent, and goes by its group. The header tells all of these apart.

## A query that changes

A stream can have a name, and `SetQuery` replaces its query. The Go client calls `NextQuery` 20 ms before each poll is due, and sends what has changed. In the runs above all 240 polls of each asked their own query.
The alternative, a client that starts each poll itself, would have repeated the library's scheduler.

# When a client gives up on its daemon

The Go client read its pipes with no deadline, and TypeScript its neighbours. [Both hung](bugs/closed/clients-hang-on-a-dead-connection.md) where nothing closes a connection.

## Options

Only the last was built.

| | Why not |
|---|---|
| TCP keepalive and `TCP_USER_TIMEOUT` | They see neither a paused daemon, nor the far side of a tunnel or a proxy |
| A heartbeat on every pipe | It would show that the server runs, and not that the call is served. It needs a daemon of this release, and wakes an idle one |
| Opening a quiet stream of neighbours again every few seconds | The reader would get reports with no change, and could lose its place at the limit on streams |
| **A limit on silence after the reply was due** | TypeScript had this for all but neighbours |

## The rule

A wait ends 10 s after its reply was due. The seconds are counted one by one, so a stall of the client's own counts as one.

| Call | Due |
|---|---|
| A poll | At its timeout |
| A take | In 2 s |
| A round of a stream | When it is asked for |
| A result of a schedule | Two intervals and the timeout after it is asked for. With one interval, TypeScript called a sound daemon silent that had dropped a poll in a pause |
| Neighbours | Every 3 s, from a daemon that sends heartbeats |
| A change that needs the disk | At once, but each reply to `Status` starts the count again, for a minute. The commands wait that long for a verdict |

The count covers the wait for a turn, the dial and all tries. Otherwise callers in a queue would each wait out the silence in turn.

A header asks for heartbeats, since a daemon of 0.9.1 refuses an unknown field in JSON. The first comes at once, which tells the client that it may rely on them.

## Wrong first tries

The count at first ran whenever a stream had asked for an event. But the reader of polls stops reading while the application is busy, so a slow loop would have passed for a silent daemon. It now runs only during a read.

A tester then found that the count did not span all tries, as was claimed. Behind a proxy that hangs up after 8 idle seconds, Go's streams and all of TypeScript's calls took 32 s. A TypeScript change that had waited for its turn took 19. Each try or wait had begun a count of its own. Only a message of the daemon's now starts it again, and the table has that proxy.

## The table of faults

typescript/test/faults.json has eight faults. Each begins before a call, after one, or in place of one of the daemon's writes, with several callers at once. The Go test runs 528 cases in virtual time, against the real server. The TypeScript one runs 256, against a stand-in and with a mocked timer.

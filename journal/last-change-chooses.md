# The last change chooses how a node answers

## The problem

A node answers by a standing reply, or through an application that takes queries. Any `TakeQueries` overrode the reply for 5 s. So one that its caller had given up, and that a tunnel delivered late, [undid a confirmed `SetReply`](bugs/closed/k40-late-take.md). Release 0.8.2 numbered takes, which did not help across a caller's restart. Among 12 daemons, one take after a confirmed reply cost 5 of the next 12 votes.

## The rule

While a reply stands, `TakeQueries` sends its answers and fails with `reply_stands`. Only a change with a revision ends the reply before it expires: `SetReply` with `clear`. `AnswerQueries` makes that change first. With the same daemons, 12 of 12 votes came.

## Options

All but the first and last were only reasoned.

| Option | Verdict |
|---|---|
| Number the takes (0.8.2) | A new run does not know its last one's number. It took 130 lines and a table of callers |
| A revision in each take | Workers make each other's calls stale, and every released taker breaks |
| A mode that outlasts the reply | A program that only takes would fail for ever after any `set-reply`. An expired reply has nothing left to undo |
| A take waits, empty, while a reply stands | No program gets an error. But one that renews a fallback would vote that fallback for ever, in silence |
| The Go client clears the reply whenever a take is refused | Beside a renewed fallback, the node would vote the fallback for a round trip each time |
| Take a second call on one connection for proof of a live caller | A guess. Proxies and HTTP/2 put several callers on one connection |
| **Refuse the take** | Built |

## Cost

- There is no fallback reply for an application that hangs. Its node declines after 5 s, and goes on standby if the network votes.
- A program that calls `TakeQueries` itself must clear any reply first, such as the one that the built-in voter of `devnet` sets. The error says how.
- `AnswerQueries` finds `ClearReply` by a type assertion, so that users' own `QuerySource` and `Voter` types still compile. One that lacks it gets the error.
- A late take can still get one batch of queries while no reply stands, as any call that is given up can.
- `call` and `endsTakes` stay in the API and are ignored, since JSON with an unknown field is refused.

## A late `StreamPolls`

It took the name from the live stream, so a confirmed `SetQuery` changed only the dead one. Names were handed down as streams ended, which had needed two more fixes. Now `SetQuery` changes every open stream of the name, and nothing is handed down. A stream that joins still raises the name's revision.

## The revision in a refusal

Clients took it from the last word of the message. It is now a `StaleRevision` detail, and a field of a pipe's `Failure`. The message keeps its last word for clients of 0.8, and the Go client reads that from a daemon of 0.8, which gives nothing else.

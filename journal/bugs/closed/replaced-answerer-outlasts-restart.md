# An answerer that is replaced just before its daemon restarts votes on

Fixed. It is what [the fix for replaced answerers](replaced-answerer-votes-on.md#cost) left.

## How it showed

A confirmed `SetReply` replaced an application that was paused, and the daemon restarted before that had heard. It then went on beside its successor. An application that made a new client for each try did so without a restart. [The script](../../finds/replaced-answerer.py) runs real daemons:

| The old application | Its votes, of 30, at 866133e4 | Now | A client of 866133e4, at the new daemon |
|---|---|---|---|
| Go, TypeScript or answer.py, and a restart | 15 each | 0, and it ends | 0, and it ends |
| Go or TypeScript, with a new client for each try | 15 each | 0, and it ends | 15 each |

Each first outlasts a plain restart, in all three columns.

## Cause

A daemon saved no terms, so it couldn't tell a replaced answerer of its last run from the rightful one, which must outlast a restart. A new client had no term, and began with a clear.

## Fix

**The state directory has a file `term`,** with the term that takers in other processes may go on with, or none. The first clear after a reply writes it, and so does a reply that ends such a term, before it is confirmed. Other replies write nothing. A term ends by one rule in `host/term`, so the server's own numbering is gone.

A directory without the file admits any term, since an answerer must outlast an upgrade from 0.9.2, and a container that keeps no state. Its first reply therefore writes once. If no taker is known, that write may fail without failing the reply.

**A process keeps the terms of its interrupted answerers** by the daemon's address, so a new client carries on. Each client keeps its own too. Otherwise a successor on another client would use the term up, and the old loop would clear again.

| Other ways | Why not |
|---|---|
| Save the term only at a reply that ends one | After a restart nobody knows whether it was given out, so every voter would write at each start |
| Save it only at the clear, and take a missing file for "ended" | An upgrade would end every answerer |
| End all answerers at a restart | Their loops exit on `reply_stands` |
| Put it in `memory` | That is up to a megabyte, and 0.9.2 could not read it |

A reader found that the first version stopped a voter on a full disk: after any clear each reply failed, though the disk already said that no term lasts. A reply now writes only if the disk may say otherwise.

## Tests

`TestATakerLastsUntilAConfirmedReplyAndNoLonger` plays 2,000 histories with restarts and a disk that breaks. Beside it are `TestOnlyARemoteTakerCostsAVoterWrites`, `TestOnlyAReplyEndsAnAnswererWhateverRestartsFollow`, `TestANewClientCarriesOnFromAnAnswererThatHasLostItsDaemon`, the store's term_test.go and typescript/test/answers.test.ts.

## Cost

- A handover waits for the disk twice. If that fails, the reply that would end an answerer fails too, and nothing changes. A voter writes once in the life of its directory, and a node that only samples never does.
- A rightful answerer ends with `reply_stands` at a restart if the file is damaged, if the disk failed at its clear, or if it began while the daemon was rolled back to 0.9.2. Each is the safe side.
- A node without a state directory still forgets its terms, as it does its key.
- A process that starts again is a new application, and its clear is the later call. So is a call after one that the application has cancelled, or whose client it has closed.
- A new answerer can get `ErrReplyStands` once if another of its process has lost the same daemon, and a reply has been set since. `ClearReply` prevents that.

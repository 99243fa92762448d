# One Node, and folders that show the design

## The problem

At b3da1c1 `internal/` had 27 equal folders, some under the root package and some over it. The root's `Node` wrapped `internal/node`'s, and each had its own `Config` and `Status`.
`internal/node` had 2,687 lines and about ten jobs. Its lock was taken by a method called `enter`, and released by hand in 26 places. A model's review traced four faults to that.

## Options

| | For | Against |
|---|---|---|
| Move `internal/node` into the root as it is | One Node at once | The root would have 45 files, and the public API would drown |
| Keep `internal/node`, and make the root's types aliases | A tiny root | `go doc` shows no field of an aliased struct, and the ten jobs stay in one package |
| **The root's Node only wires; each job goes beside what it works with** | Each package can be read and tested alone | The lock must be shared between packages |

The third needs one small thing: `driver.Do(func(core, now))`. Seeds, the address, settings and the status all run their quick parts in it, so nothing releases the lock by hand,
and whatever must change together with the core needs no lock of its own.

The review proposed `internal/sampler` for the core's parts, and a flat row of `poll`, `wire`, `prefix` and `limit` beside it. We put all of them in `internal/node/protocol`, since one rule
then holds for a whole folder: nothing in it does I/O or reads a clock.

## What fell out

The disk kept a flag, `unsaved`, which four places had to set. The keeper now compares the files with those that it last wrote. `Publish` held the workers' wait group so that
`Close` could not unlock the directory under it; the keeper's own mutex does that.

## What is still declared more than once

`core.Config` and `core.Status` remain, because the simulator makes cores without a host. The advice takes a bundle of facts (`advice.Facts`), which embeds the core's status and copies no field of it.
Moving the advice into the root would have removed that type, at the price of 330 lines that are not API.

## A mistake

The pool was renamed to `memory` by a word-level substitution over every file that mentioned it. That also renamed the libp2p adapter's connection pool, in another module, which the root's `go vet` does not see.

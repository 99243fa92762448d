# An adapter that is fetched alone gets an old library

Fixed. A lead from a tester of the connectors.

## How it showed

`libp2p/go.mod` required a076cd70, and `geth/go.mod` 9583c097. Both built with those, but a program that named only the adapter got a library without the fixes since then. The handover of links and the poller's lease in a network that votes are the library's.

## Fix

Both require a commit that has all that they rely on. Each change of the library that an adapter needs must move that again, as must each release:

```sh
version=$(TZ=UTC git log -1 --abbrev=12 --date=format-local:%Y%m%d%H%M%S --format=v0.0.0-%cd-%h)
for module in libp2p geth; do go -C $module mod edit -require github.com/tessellate/peersample@$version; done
```

## Test

`.ci/install` builds each adapter with the library that it requires. It now also runs there the adapters' tests that rely on the library's handover, which fail with the earlier commits.

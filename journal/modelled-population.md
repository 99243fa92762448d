# Measuring a daemon of a typical age

A node that keeps keys costs less the longer it and its peers have lived. A benchmark lasts two minutes.

## The design

`bench/build` compiles the checkout with one more file in `internal/host/clock`, by `go build -overlay`. The real daemon
then lives for hours in virtual time, in step with `bench/internal/world` over its real socket, and carries on in real time.

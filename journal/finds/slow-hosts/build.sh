#!/bin/bash
# build.sh TREE NAME
here=$(cd "$(dirname "$0")" && pwd); t=$1; n=$here/ovl-$2; mkdir -p $n
sed 's/^\t\tl.stepped(l.core, now)/&\n\t\tl.trace(began, now)/; s/^\tl.Wakeups.Add(1)/&\n\tbegan := now/' $t/internal/node/host/driver/loop.go > $n/loop.go
echo "{\"Replace\":{\"$t/internal/node/host/driver/loop.go\":\"$n/loop.go\",\"$t/internal/node/host/driver/trace.go\":\"$here/trace_driver.go.txt\",\"$t/internal/node/protocol/core/trace.go\":\"$here/trace_core.go.txt\",\"$t/internal/node/protocol/reach/trace.go\":\"$here/trace_reach.go.txt\"}}" > $n/o.json
CGO_ENABLED=0 go -C $t build -overlay $n/o.json -o $here/lab-$2 ./cmd/peersample-lab

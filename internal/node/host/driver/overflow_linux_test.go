//go:build !portableudp

package driver

import "github.com/tessellate/peersample/internal/node/host/udp"

// The loop finds the queues by a type assertion, which would fail silently.
var _ queues = (*udp.Socket)(nil)

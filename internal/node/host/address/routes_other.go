//go:build !linux

package address

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// routed rules out no family, since only Linux's routes are read.
func routed(among prefix.Family) prefix.Family { return among }

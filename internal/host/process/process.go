// Package process carries the reserve of a caller's process from the server to the node. It travels
// in the call's context, since a client can serve one process after another.
package process

import (
	"context"

	"github.com/tessellate/peersample/internal/protocol/poll"
)

type key struct{}

// WithReserve returns a context for the polls of a process. Only the node may touch the reserve.
func WithReserve(ctx context.Context, reserve *poll.Reserve) context.Context {
	return context.WithValue(ctx, key{}, reserve)
}

// Reserve returns nil for a caller in the node's own process.
func Reserve(ctx context.Context) *poll.Reserve {
	reserve, _ := ctx.Value(key{}).(*poll.Reserve)
	return reserve
}

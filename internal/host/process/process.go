// Package process carries the name of a caller's process from the server to the node. It travels
// in the call's context, since one client can serve many processes.
package process

import "context"

type key struct{}

// WithName returns a context for the polls of a process.
func WithName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, key{}, name)
}

// Name is empty for a caller in the node's own process.
func Name(ctx context.Context) string {
	name, _ := ctx.Value(key{}).(string)
	return name
}

// Package term lets an application that takes queries learn that a reply has replaced it, even one that is gone again.
//
// A term lasts from one SetReply to the next. ClearReply tells the application the present one, and its takes fail once that has ended.
// The term travels in the context of those calls, so it passes whatever stands between the application and its node.
package term

import "context"

// Term names one. Zero is none.
type Term uint64

type (
	key       struct{}
	remoteKey struct{}
)

// With returns a context for the calls of one taker, which it makes one at a time. ClearReply sets t.
func With(ctx context.Context, t *Term) context.Context {
	return context.WithValue(ctx, key{}, t)
}

// Remote marks the clear of a taker in another process, which can outlast the node.
func Remote(ctx context.Context) context.Context { return context.WithValue(ctx, remoteKey{}, true) }

// IsKept reports whether a call is that of a taker which keeps a term.
func IsKept(ctx context.Context) bool { return ctx.Value(key{}) != nil }

// Of returns the term of a call's taker, or a new one if that keeps none.
func Of(ctx context.Context) *Term {
	if t, ok := ctx.Value(key{}).(*Term); ok {
		return t
	}
	return new(Term)
}

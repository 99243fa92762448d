//go:build !linux

package descriptors

// limit is what macOS gives a Go program.
func limit() int { return 10240 }

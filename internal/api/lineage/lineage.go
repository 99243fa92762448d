// Package lineage names a process by what started it, so that the calls of a script count as one caller's.
package lineage

const (
	// Header has the names that Own gives, with spaces between. It serves a daemon that cannot see its client's process.
	Header = "Peersample-Lineage"
	// MaxNames is how many of them count.
	MaxNames = 6
)

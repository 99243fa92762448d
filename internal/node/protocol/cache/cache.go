// Package cache brings tables into the processor's cache before they are needed.
//
// After a sleep each look-up waits 160 ns for main memory, and a step makes about a thousand.
// Read in order, a line takes 3 ns. So a table is worth reading whole if a step uses a fiftieth of it.
package cache

import "unsafe"

// lineSize is the least that a processor fetches, in bytes.
const lineSize = 64

// Warm reads a table from end to end, and changes nothing.
func Warm[T any](table []T) {
	if len(table) > 0 {
		read(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), uintptr(len(table))*unsafe.Sizeof(table[0])))
	}
}

// WarmOne is Warm for one value, without what that points to.
func WarmOne[T any](value *T) { Warm(unsafe.Slice(value, 1)) }

// If read were inlined, the compiler would see that its result is unused, and leave it out.
//
//go:noinline
func read(b []byte) (sum byte) {
	for i := 0; i < len(b); i += lineSize {
		sum += b[i]
	}
	return sum
}

// Package clocks tests that no pause and no step of a date makes a node's callers use anything stale, or slows them for good.
package clocks

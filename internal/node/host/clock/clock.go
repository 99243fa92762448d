// Package clock tells the time that handshakes are aged by.
//
// The wall clock can be stepped, and Go's monotonic clock stops on some systems
// while the machine is suspended. Either would make an old handshake look fresh.
// Now is immune to both. Its zero is arbitrary and does not outlive the process.
package clock

import "time"

// Virtual, if a test sets it, is what Now says in a bubble of testing/synctest.
var Virtual func() time.Duration

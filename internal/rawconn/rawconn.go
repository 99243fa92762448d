// Package rawconn makes a socket's reads and writes cheap for a process that is
// mostly asleep. An ordinary system call there wakes the runtime's monitor
// thread, which then polls every 20 µs until the work is done.
package rawconn

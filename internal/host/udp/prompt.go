package udp

// Prompt is a queue on a socket's port whose packets wake their reader.
// One goroutine may read while another writes or closes.
type Prompt interface {
	// WaitBatch waits for at least one packet, fills packets with those that have arrived,
	// and returns how many. Each Data stays unchanged until the next call. After Close
	// it returns an error that wraps net.ErrClosed.
	WaitBatch(packets []Packet) (int, error)
	// WriteBatch sends packets from the port without waiting, and returns how many it took.
	WriteBatch(packets []Packet) (int, error)
	// Close ends the wait in progress. It comes before the Close of the socket.
	Close() error
}

//go:build !linux || portableudp

package udp

// Prompt gives packets whose second byte is from first to last a queue of their own from now on.
func (s *Socket) Prompt(first, last byte) (Prompt, error) {
	q := &promptQueue{Mailbox: NewMailbox(s.WriteBatch), first: first, last: last}
	s.prompt.Store(q)
	return q, nil
}

type promptQueue struct {
	*Mailbox
	first, last byte
}

// takes reports whether a packet belongs in the queue, which may be nil.
func (q *promptQueue) takes(data []byte) bool {
	return q != nil && len(data) > 1 && data[1] >= q.first && data[1] <= q.last
}

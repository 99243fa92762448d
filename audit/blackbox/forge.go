package blackbox

import (
	"maps"
	"slices"
	"sync"

	"github.com/tessellate/peersample/audit/record"
)

// Places in the packets of docs/protocol.md.
const (
	shareQueryKind, ticketQueryKind, sealedReplyKind, keptQueryKind, taggedReplyKind = 14, 15, 16, 17, 19

	keyAt, signatureEnd                   = 51, 147
	shortNonceEnd, shortTagEnd, mostShort = 25, 41, 126
	sealedNonceEnd, tagSize               = 10, 16

	forgeEvery = 50
)

// forger counts the forms of proof that cross a link, and makes false ones from a few.
type forger struct {
	mu    sync.Mutex
	forms map[string]int
	last  map[sending][]byte
}

// sending is a form of packet from one port to another.
type sending struct {
	from, to *port
	form     string
}

func newForger() *forger { return &forger{forms: map[string]int{}, last: map[sending][]byte{}} }

func formOf(packet []byte) string {
	switch kind := packet[1]; {
	case kind == answerKind && len(packet) <= mostShort:
		return record.ShortAnswer
	case kind == answerKind && packet[signatureEnd-1] == 255:
		return record.BoxedAnswer
	case kind == answerKind:
		return record.SignedAnswer
	}
	return map[byte]string{
		keptQueryKind: record.KeptQuery, sealedReplyKind: record.SealedVote, taggedReplyKind: record.SealedVote,
		shareQueryKind: record.ShareQuery, ticketQueryKind: record.TicketQuery,
	}[packet[1]]
}

// forge returns what is to arrive just ahead of a packet: an Answer under another key or for another
// service, a vote with another text, and the peer's last tag or vote under this one's nonce.
func (f *forger) forge(from, to *port, packet []byte) (forged [][]byte) {
	if f == nil {
		return nil
	}
	form := formOf(packet)
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.last[sending{from, to, form}]
	nonceEnd, replays := map[string]int{record.SealedVote: sealedNonceEnd, record.ShortAnswer: shortNonceEnd}[form]
	if replays {
		f.last[sending{from, to, form}] = packet
	}
	if f.forms[form]++; f.forms[form]%forgeEvery != 0 {
		return nil
	}
	altered := slices.Clone(packet)
	switch form {
	case record.SignedAnswer, record.BoxedAnswer:
		altered[keyAt] ^= 1
	case record.ShortAnswer:
		altered[shortTagEnd] ^= 1
	case record.SealedVote:
		altered[len(packet)-tagSize-1] ^= 1
	default:
		return nil
	}
	if last != nil {
		forged = append(forged, slices.Concat(packet[:nonceEnd], last[nonceEnd:]))
	}
	f.forms[record.Forgery] += len(forged) + 1
	return append(forged, altered)
}

func (f *forger) counts() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := maps.Clone(f.forms)
	delete(counts, "")
	return counts
}

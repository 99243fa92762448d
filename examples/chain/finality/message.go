package finality

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

// query says what the asker has, so that a reply need carry only the rest.
//
//	height (8), step of its lock (4), the highest step that it knows of each signer (4 each)
type query struct {
	height   uint64
	lockStep step
	steps    [maxSigners]step
}

func (q query) encode() []byte {
	data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, q.height), uint32(q.lockStep))
	for _, s := range q.steps {
		data = binary.BigEndian.AppendUint32(data, uint32(s))
	}
	return data
}

func parseQuery(data cryptobyte.String) (q query, ok bool) {
	ok = data.ReadUint64(&q.height) && data.ReadUint32((*uint32)(&q.lockStep))
	for i := range q.steps {
		ok = ok && data.ReadUint32((*uint32)(&q.steps[i]))
	}
	return q, ok && data.Empty()
}

// reply has the peer's candidate at the asker's height, or none. Then comes that height's
// certificate, or else the lock and the single votes that the asker lacks.
type reply struct {
	candidate block.ID
	news      []signed
}

// add leaves out news that does not fit. The asker's next query then asks for less.
func (r *reply) add(news signed) {
	if len(news.append(r.encode())) <= peersample.MaxPollBytes {
		r.news = append(r.news, news)
	}
}

func (r reply) encode() []byte {
	data := append([]byte(nil), r.candidate[:]...)
	for _, v := range r.news {
		data = v.append(data)
	}
	return data
}

// parseReply returns an empty reply for one that is missing or malformed.
func parseReply(data cryptobyte.String) (r reply) {
	if !data.CopyBytes(r.candidate[:]) {
		return reply{}
	}
	for !data.Empty() {
		var v signed
		if !v.read(&data) || len(v.by) == 0 {
			return reply{}
		}
		r.news = append(r.news, v)
	}
	return r
}

// claimsFinal says whether the reply has the form of a certificate.
func (r reply) claimsFinal() bool {
	return len(r.news) == 1 && len(r.news[0].by) > 1 && r.news[0].step.phase() == commit
}

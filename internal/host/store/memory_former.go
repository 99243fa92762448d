package store

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// Before format 4, a reset was saved as no usual size after so many seconds served.
const resetSeconds = 49

// readFormerHead reads formats 1 to 5. They have one size and do not say when it was last seen.
// The cautious reading is that it was seen at the save, so that only a later confirmation sets it aside.
func (m *Memory) readFormerHead(body *bytes.Buffer, format byte) error {
	var (
		usual   float64
		unused  = make([]byte, 20)
		seconds uint32
	)
	// Format 3 was also written with a head that is 8 bytes shorter. Only where the hosts begin tells which.
	const head3 = 32
	if b := body.Bytes(); format == 3 && (len(b) < head3 || Hosts(b[head3:]).each(func(prefix.Host) {}) != nil) {
		unused = unused[8:]
	}
	fields := []any{&usual, unused, &seconds, &m.Usual.Accepted, &m.Met}
	err := readFields(body, fields[:[...]int{1: 1, 2: 3, 3: 3, 4: 4, 5: 5}[format]]...)
	m.Usual.Served = time.Duration(seconds) * time.Second
	if format < 4 {
		m.Usual.Accepted = usual == 0 && seconds >= resetSeconds
	}
	if usual != 0 {
		m.Usual.Sizes, m.Met = []reach.Seen{{Prefixes: usual}}, max(m.Met, uint32(usual))
	}
	return err
}

// agedFormat has several sizes, with their ages but no dates.
const agedFormat = 6

func (m *Memory) readAgedHead(body *bytes.Buffer) error {
	var (
		u         = &m.Usual
		confirmed int64
		held      time.Duration
		count     uint8
	)
	if err := readFields(body, &u.Served, &u.Accepted, &m.Met, &confirmed, &held, &count); err != nil {
		return err
	}
	moment := func(ago time.Duration) reach.Moment { return reach.Moment{Ago: ago, Date: m.SavedAt.Add(-ago).Unix()} }
	u.Confirmation = reach.Confirmation{Date: time.Unix(confirmed, 0).UTC(), Taken: moment(held)}
	for range count {
		var seen reach.Seen
		if err := readFields(body, &seen.Prefixes, &seen.Ago); err != nil {
			return err
		}
		u.Sizes = append(u.Sizes, reach.Seen{Prefixes: seen.Prefixes, Moment: moment(seen.Ago)})
	}
	return nil
}

package store

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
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
	if format < 4 {
		m.Usual.Accepted = usual == 0 && seconds >= resetSeconds
	}
	if usual != 0 {
		m.Usual.Sizes, m.Met = []reach.Seen{formerSize(usual, m.SavedAt.Unix(), 0)}, max(m.Met, uint32(usual))
	}
	return err
}

// formerSize is one that was last seen at a date, under a file with at least this shrunk-at.
func formerSize(prefixes float64, date, shrunkAt int64) reach.Seen {
	return reach.Seen{Prefixes: prefixes, Word: reach.Word{Serial: reach.NoSerial, ShrunkAt: shrunkAt, Confirmed: date}}
}

// agedFormat has several sizes with their ages, and datedFormat has their dates too.
const agedFormat, datedFormat = 6, 7

// datedHead is what only that format has before the sizes.
type datedHead struct {
	_ int64
	// DayLong has held for a day. No timer's confirmation set it aside, but only another ShrunkAt.
	DayLong  float64
	_        int64
	ShrunkAt int64
	_        [128]byte
}

func (m *Memory) readAgedHead(body *bytes.Buffer, format byte) error {
	var (
		u     = &m.Usual
		dated datedHead
		count uint8
	)
	fields := []any{make([]byte, 8), &u.Accepted, &m.Met, make([]byte, 16)}
	if format == datedFormat {
		fields = append(fields, &dated)
	}
	if err := readFields(body, append(fields, &count)...); err != nil {
		return err
	}
	if dated.DayLong != 0 {
		u.Sizes = append(u.Sizes, formerSize(dated.DayLong, 0, dated.ShrunkAt))
	}
	for range count {
		var (
			prefixes float64
			ago      time.Duration
			date     int64
		)
		if err := readFields(body, []any{&prefixes, &ago, &date}[:format-agedFormat+2]...); err != nil {
			return err
		}
		u.Sizes = append(u.Sizes, formerSize(prefixes, cmp.Or(date, m.SavedAt.Add(-ago).Unix()), 0))
	}
	return nil
}

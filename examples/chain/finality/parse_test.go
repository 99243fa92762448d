package finality

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/tessellate/peersample"
)

func TestAGenesisFileMeansTheSameHoweverItIsSaved(t *testing.T) {
	plain := string(signerLines(seven))
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	must(t, err)
	for _, text := range []string{wide, "\ufeff" + plain, strings.TrimSpace(plain), strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, "\n", " # Zo\xeb\n\n\t")} {
		if g, err := ParseGenesis([]byte(text)); err != nil || g.Hash() != newRig(t, maker, "").genesis.Hash() {
			t.Errorf("%q is another chain: %v", text, err)
		}
	}
}

func TestAWrongGenesisFileSaysWhatIsWrong(t *testing.T) {
	plain, base := string(signerLines(seven)), "base 1 "+rivals[0].String()+"\n"
	for text, want := range map[string]string{
		"":                                     "names 0 signers",
		plain + string(signerLines(heirs)):     "names 11 signers",
		plain + string(signerLines(seven[:1])): "twice",
		plain[:len(plain)-3]:                   "line 7: want 64 hex digits",
		plain + "base 1":                       "line 8",
		plain + base + base:                    "line 9",
		plain + "serial 1":                     "line 8",
	} {
		if _, err := ParseGenesis([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheLongestReplyFitsIntoAPoll(t *testing.T) {
	if size := len(reply{news: slices.Repeat([]signed{{by: make(signatures, 1)}}, maxSigners)}.encode()); size > peersample.MaxPollBytes {
		t.Errorf("it has %d bytes", size)
	}
}

// Any bytes go to every parser, and what parses goes to a ledger. The seeds have the signatures of only four signers.
func FuzzParsers(f *testing.F) {
	r := newRig(f, seven[0], "")
	b := r.propose(nil)
	short := r.signedBy(seven[:4], stepOf(0, commit), b.ID)
	handover := handoverFile(f, heirs, seven[:4])
	parsed, err := parseFile(handover, "serial", "signature")
	must(f, err)
	for _, seed := range [][]byte{
		r.Query(), parcelOf(b), r.shown.Load().saved().Stand, append(signerLines(seven), "base 1 "+b.ID.String()...),
		handover, parsed.by.append(list{serial: 1, keys: parsed.keys}.append(nil)),
		reply{b.ID, []signed{{short.vote, append(short.by, short.by[0])}, {short.vote, short.by[1:2]}}}.encode(),
	} {
		f.Add(seed)
	}
	start := r.shown.Load()
	f.Fuzz(func(t *testing.T, data []byte) {
		r.shown.Store(start)
		if q, ok := parseQuery(data); ok && !bytes.Equal(q.encode(), data) {
			t.Error("a query has two forms")
		}
		if got := parseReply(data); got.news != nil && !bytes.Equal(got.encode(), data) {
			t.Error("a reply has two forms")
		}
		r.Answer(data)
		_, err := r.Count(time.Time{}, r.Query(), [][]byte{data})
		must(t, err)
		if arrival, err := (Want{Ref: b.Ref}).Unpack(data); err == nil {
			_, err = r.Take(arrival)
			must(t, err)
		}
		restore(data, r.genesis.Hash(), r.disk.Final(), r.key)
		if g, err := ParseGenesis(data); err == nil {
			must(t, g.first.check())
		}
		if pending, _ := r.HandOver(data); pending || len(r.finals) > 0 || start.list.after(data).serial > 0 {
			t.Error("four signers were enough")
		}
	})
}

package census

import (
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var ownRank = rank(1, 7)

func rank(rotation int, serial uint32) wire.Rank {
	return wire.Rank{Rotation: rotation, Edition: wire.Edition{Serial: serial, Digest: [16]byte{0xab}}}
}

func holds(serial uint32) spread.Reading {
	return spread.Reading{Holding: spread.HoldsFile, Rank: rank(1, serial)}
}

// hear runs for a time, with five answers a second. The function is told which tenth of the network makes each.
func (w *ideal) hear(span time.Duration, claim func(tenth int) spread.Reading) {
	n := 0
	w.run(span, func() {
		for range 5 {
			w.Read(w.now, claim(n%10))
			n++
		}
	})
}

func TestSharesOfFilesAreOfTheLastMinute(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 1000))
	w.hear(Window, func(int) spread.Reading { return holds(5) })
	rest := []spread.Reading{holds(6), holds(6), {Holding: spread.NoFile}, {Holding: spread.Silent}}
	w.hear(FilesWindow+time.Second, func(tenth int) spread.Reading {
		if tenth < len(rest) {
			return rest[tenth]
		}
		return holds(7)
	})
	r := w.report()
	for kind, want := range map[string]float64{Own: 0.6, Older: 0.2, None: 0.1, Silent: 0.1} {
		if f := r.largestFile(kind); math.Abs(f.Share-want) > 0.01 || f.ShareError == 0 {
			t.Errorf("want %v: %+v", want, f)
		}
	}
	if len(r.Files) != 4 || r.Files[0].Serial != 7 || r.Files[1].Serial != 6 {
		t.Errorf("%+v", r.Files)
	}
}

func TestATenthOfLiarsMoveAShareByATenthAndNotTheAdvice(t *testing.T) {
	for name, serial := range map[string]func(*ideal) uint32{
		"one newer serial": func(*ideal) uint32 { return 8 },
		"one older serial": func(*ideal) uint32 { return 1 },
		"a serial each":    func(w *ideal) uint32 { return w.random.Uint32() },
	} {
		w := newIdeal(1, nil, scattered(0, 1000))
		w.status.Floor = 800
		w.hear(Window, func(tenth int) spread.Reading {
			if tenth == 0 {
				return holds(serial(w))
			}
			return holds(7)
		})
		r, sum := w.report(), 0.0
		for _, f := range r.Files {
			sum += f.Share
		}
		if math.Abs(r.largestFile(Own).Share-0.9) > 0.01 || len(r.Files) > maxFiles+1 || math.Abs(sum-1) > 1e-9 || r.Advice != "There is nothing to publish, since the floor of 800 suits 1000 live prefixes." {
			t.Errorf("%s: %s %+v", name, r.Advice, r.Files)
		}
	}
}

func TestAChangeOfKeysIsNewerWhateverItsSerial(t *testing.T) {
	for theirs, want := range map[wire.Rank]string{rank(2, 2): Newer, rank(0, 1000): Older} {
		if got := (&fileAnswer{holding: spread.HoldsFile, rank: theirs}).describe(ownRank).Kind; got != want {
			t.Errorf("%v is %s, not %s", theirs, got, want)
		}
	}
}

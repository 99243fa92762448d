package core

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// luck counts the runs of a test that miss an aim which the product meets nearly always, but does not promise.
// To demand that of every run would fail on some seeds. Whatever is promised, such as fairness, is still demanded of each.
type luck struct {
	sync.Mutex
	runs   int
	missed []string
}

// allowMisses fails a test, once it and its subtests have ended, if over so many of their runs have missed.
// Each case must have more runs than that, so that one which always misses fails the test.
func allowMisses(t *testing.T, most int) *luck {
	l := new(luck)
	t.Cleanup(func() {
		if t.Logf("%d of %d runs miss\n%s", len(l.missed), l.runs, strings.Join(l.missed, "\n")); len(l.missed) > most {
			t.Errorf("at most %d may", most)
		}
	})
	return l
}

// want notes whether a run has met the aim, and what to say if not.
func (l *luck) want(met bool, format string, args ...any) bool {
	l.Lock()
	defer l.Unlock()
	if l.runs++; !met {
		l.missed = append(l.missed, fmt.Sprintf(format, args...))
	}
	return met
}

// wantServed runs for a time, with the aim that every request is served. That is not promised: at 24% about one
// node in a hundred stops. The loss of such a one ends, and it must then serve within a minute.
func (l *luck) wantServed(o *outage, span time.Duration) (served bool) {
	o.t.Helper()
	got := o.during(span)
	served = l.want(got.isFilled(1), "%s, siege %d: %.1f%% of the requests were served", o.t.Name(), o.salt, 100*got.all/got.asked)
	if full, _ := o.worstWindows(0.95); full > 0 || served && span >= 5*time.Minute {
		o.wantMargin()
	}
	if !served {
		o.lose(0)
		o.passUntil(true, time.Minute)
	}
	if percent, _ := o.worstWindows(0.5); percent > 15 {
		o.t.Errorf("siege %d: %.1f%% of a window that is half served are hostile", o.salt, percent)
	}
	return served
}

// onSeeds runs a case on so many seeds at once.
func onSeeds(t *testing.T, name string, seeds uint64, test func(t *testing.T, seed uint64)) {
	t.Helper()
	for seed := range seeds {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			test(t, *sweepSeed+seed)
		})
	}
}

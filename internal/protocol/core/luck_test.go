package core

import (
	"fmt"
	"strings"
	"sync"
	"testing"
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

// wantServed is want for the aim that every request is served.
func (l *luck) wantServed(o *outage, got odds) bool {
	return l.want(got.isFilled(1), "%s, siege %d: %.1f%% of the requests were served", o.t.Name(), o.salt, 100*got.all/got.asked)
}

package judge

import (
	"net/http"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// A published file reaches every node in this time.
	spreadTime = 60.0
	// A file that a node has shown for so long is on its disk.
	saveTime = 5.0
)

func (r *run) badFiles() *Verdict {
	v := newVerdict("only good files are taken")
	r.each(record.Publish, func(n *node, e *record.Event) {
		v.Checked++
		taken := e.Call.Status == http.StatusOK
		switch {
		case e.Reason != "" && taken:
			v.fail(n, e.T, "took a file that was %s", e.Reason)
		case e.Reason == "" && !taken:
			v.fail(n, e.T, "refused a good file: %s", e.Call.Body)
		}
	})
	return v
}

// fileInForce checks that each status shows the serial and the floor of one good file: the newest
// after 60 s, and never an older one than before, unless the disk was lost or the file had only just come.
func (r *run) fileInForce() *Verdict {
	v := newVerdict("the file in force")
	slowest := 0.0
	for _, n := range r.nodes {
		held, before := 0, 0 // the serial that it shows, and the one that it replaced
		started, heldSince := 0.0, 0.0
		for _, e := range n.events {
			switch e.Kind {
			case record.Down:
				if e.T < heldSince+saveTime {
					held = before
				}
			case record.Up:
				started = e.T
				if e.Disk != "good" {
					held, before = 0, 0
				}
			case record.Status:
				v.Checked++
				a, newest := e.Call.Answer, n.settingsAt(e.T)
				if a.NetworkSerial < newest.serial {
					slowest = max(slowest, e.Call.Asked-max(newest.at, started))
				}
				switch {
				case !slices.ContainsFunc(n.settings, func(s settings) bool { return s.at <= e.T && s.serial == a.NetworkSerial && s.floor == a.Floor }):
					v.fail(n, e.T, "has serial %d and a floor of %d, which no good file gave it", a.NetworkSerial, a.Floor)
				case a.NetworkSerial < held:
					v.fail(n, e.T, "went back from serial %d to %d", held, a.NetworkSerial)
				case a.NetworkSerial < newest.serial && e.Call.Asked > max(newest.at, started)+spreadTime:
					v.fail(n, e.T, "still lacks serial %d", newest.serial)
				case a.NetworkSerial > held:
					held, before, heldSince = a.NetworkSerial, held, e.T
				}
			}
		}
	}
	v.notef("a node last lacked the newest file %.1f s after its publication, or the node's start", slowest)
	return v
}

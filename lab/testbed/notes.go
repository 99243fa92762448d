package testbed

import (
	"fmt"
	"slices"
	"strings"
)

// A host's part has room for this many notes of this many bytes.
const (
	maxNotes    = 12
	maxNoteSize = 200
)

// notes are what a reader of the results should know about a host, each said once.
type notes struct {
	texts []string
	times []uint64
}

func (n *notes) add(text string) { n.addTimes(text, 1) }

func (n *notes) addTimes(text string, times uint64) {
	text = strings.ToValidUTF8(text[:min(len(text), maxNoteSize)], "")
	if len(n.texts) >= maxNotes && !slices.Contains(n.texts, text) {
		text = "a further note was left out"
	}
	i := slices.Index(n.texts, text)
	if i < 0 {
		i, n.texts, n.times = len(n.texts), append(n.texts, text), append(n.times, 0)
	}
	n.times[i] += times
}

func (n *notes) list() []string {
	list := slices.Clone(n.texts)
	for i, times := range n.times {
		if times > 1 {
			list[i] += fmt.Sprintf(" (%d times)", times)
		}
	}
	return list
}

package netfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Every file holds all settings, so that a node can start from it alone. But its maker means to set only some.
// A signed comment says from which earlier file it has each of the others, so that repeating a value never undoes a newer one.

// topic is a group of settings that are published together.
type topic int

const (
	// floorTopic includes what the floor counts, since in another unit it could be far too low.
	floorTopic topic = iota
	// stepTopic is the timer's last word on the floor that a person has set.
	stepTopic
	// mapTopic is how the file names its AS map. Which map that is goes with the floor.
	mapTopic
)

// topics has all settings that have an effect, other than the file's name, rank and keys.
var topics = [...]struct {
	name string
	keys []string
}{
	floorTopic: {"floor", []string{
		"min-prefixes", "confirmed", "shrunk-at", "family", "private", "ipv4-prefix", "ipv6-prefix", "as-cap", "unit-since",
		"next-date", "next-min-prefixes", "next-family", "next-asmap", "next-asmap-sha256", "next-as-cap",
		"moved-min-prefixes", "unmoved-confirmed", "unmoved-unit",
	}},
	stepTopic: {"step", nil},
	mapTopic:  {"map", []string{"asmap", "asmap-sha256"}},
	{"seeds", []string{"seeds"}},
	{"votes", []string{"votes"}},
}

// origin is the rank of the file that set a topic, with the start of its digest.
type origin struct{ rotation, serial, digest uint32 }

const originFormat = "%d.%d.%08x"

func (o origin) compare(other origin) int {
	return cmp.Or(cmp.Compare(o.rotation, other.rotation), cmp.Compare(o.serial, other.serial), cmp.Compare(o.digest, other.digest))
}

func (f *File) ownOrigin() origin {
	return origin{uint32(f.Rotation), f.Edition.Serial, binary.BigEndian.Uint32(f.Edition.Digest[:])}
}

// IsMerger reports whether the file was read from the Text of several that count together.
func (f *File) IsMerger() bool { return f.merger }

// mergerMark ends the kept line of such a text, with the serial of the newest of those files.
const mergerMark = "merged"

var mergerLine = regexp.MustCompile(`(?m)^# kept .* ` + mergerMark + `:`)

// sets reports whether the file is itself the origin of a topic.
func (f *File) sets(t topic) bool { return f.origins[t] == f.ownOrigin() }

// compareOn is positive if f has the later word on a topic. A timer's steps count only on the floor that they started from.
func (f *File) compareOn(t topic, other *File) int {
	if t >= mapTopic {
		return f.origins[t].compare(other.origins[t])
	}
	return cmp.Or(f.origins[floorTopic].compare(other.origins[floorTopic]), f.origins[stepTopic].compare(other.origins[stepTopic]))
}

// onlyStepsFrom reports whether no person's publication lies between two files.
func (f *File) onlyStepsFrom(other *File) bool {
	origins := f.origins
	origins[stepTopic] = other.origins[stepTopic]
	return origins == other.origins
}

// mapsLike reports whether both files name the same map, or neither names any.
func (f *File) mapsLike(other *File) bool { return f.WholeUnit().Map == other.WholeUnit().Map }

// keptLine lists the topics that a file does not set. It starts with a checksum of the lines below it,
// since an editor or an earlier release copies it along. A file without a line that fits sets everything.
var keptLine = regexp.MustCompile(`(?m)^# kept ([0-9a-f]{8})((?: \S+)*)\n`)

func keptSum(below []byte) string {
	sum := sha256.Sum256(tidy(below))
	return fmt.Sprintf("%.4x", sum[:])
}

// keptFields returns where the fields of the kept line stand in a tidy text, if it has one that fits.
func keptFields(body []byte) (start, end int, fits bool) {
	at := keptLine.FindSubmatchIndex(body)
	if at == nil {
		return 0, 0, false
	}
	return at[4], at[5], string(body[at[2]:at[3]]) == keptSum(body[at[1]:])
}

// readOrigins needs the file's edition. It believes no origin above the file's serial, so the next file can set anything.
func (f *File) readOrigins(body []byte) {
	own, kept := f.ownOrigin(), map[string]string{}
	body = tidy(body)
	if start, end, fits := keptFields(body); fits {
		f.amends = true
		for field := range strings.FieldsSeq(string(body[start:end])) {
			name, rank, _ := strings.Cut(field, ":")
			kept[name] = rank
		}
	}
	f.follows = PublicKey(kept[followsName])
	if basis, err := strconv.ParseUint(kept[BasisKey], 10, 31); err == nil && f.Announces() {
		f.basis = int(basis)
	}
	f.readDraft(kept)
	for t := range topics {
		o := &f.origins[t]
		_, err := fmt.Sscanf(kept[topics[t].name], originFormat, &o.rotation, &o.serial, &o.digest)
		if err != nil || (origin{rotation: o.rotation, serial: o.serial}).compare(own) > 0 {
			*o = own
		}
	}
	// As a local file it ranks just under that one, so that the node fetches the signed files.
	if serial, err := strconv.ParseUint(kept[mergerMark], 10, 32); err == nil && f.Signed == nil {
		f.merger, f.Edition.Serial = true, uint32(serial)
	}
}

// keeping heads some TOML with the line which says that all but the topics in set are from f.
func (f *File) keeping(body []byte, set []topic) []byte {
	line := []byte("# kept " + keptSum(body))
	for t, o := range f.origins {
		if !slices.Contains(set, topic(t)) {
			line = fmt.Appendf(line, " %s:"+originFormat, topics[t].name, o.rotation, o.serial, o.digest)
		}
	}
	if f.basis != 0 {
		line = fmt.Appendf(line, " %s:%d", BasisKey, f.basis)
	}
	if change := f.keysCameBy(); change != "" {
		line = fmt.Appendf(line, " %s:%s", followsName, change)
	}
	return slices.Concat(line, []byte("\n"), body)
}

// topicsOf returns those that a person sets by giving these values.
func topicsOf(values map[string]any) (set []topic) {
	for key := range values {
		for t := range topics {
			if slices.Contains(topics[t].keys, key) {
				set = append(set, topic(t))
			}
		}
		if slices.Contains(topics[floorTopic].keys, key) {
			set = append(set, stepTopic)
		}
	}
	return set
}

// bare returns a file's TOML without the lines that signing and keeping have added.
func bare(body []byte) []byte {
	body = sealLine.ReplaceAll(bytes.TrimPrefix(tidy(body), []byte(Heading)), nil)
	return dropRepeats(keptLine.ReplaceAll(body, nil))
}

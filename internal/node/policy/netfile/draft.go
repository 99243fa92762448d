package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A file that goes from hand to hand for its signatures is a draft. It names one more key, which its maker keeps, and
// which signs only to publish it. So no node takes a draft that was refused or given up, whoever else has signed it.
//
// A change of keys names that key as its Proposal. What else a draft states is in its kept line, since
// release 0.8 starts from no file with an unknown setting, and does not copy that line into the next file.

// The names of those statements in the kept line.
const (
	lastName  = "last"
	afterName = "after"
)

// drafting is what a file states about its own making.
type drafting struct {
	// last is the key that signs last, or nothing.
	last string
	// after has the lists of publishers that a change of keys replaces: the one that was in force, and
	// then those of any rival drafts. Releases before 0.9 stated none.
	after []List
}

// List is a numbered list of publishers.
type List struct {
	Rotation   int
	Publishers []string
}

// List returns the file's own.
func (f *File) List() List { return List{f.Rotation, f.Keys().Publishers} }

// String gives the rotation and the keys, with commas between them.
func (l List) String() string {
	return strings.Join(append([]string{strconv.Itoa(l.Rotation)}, l.Publishers...), ",")
}

// ParseList is the inverse of String.
func ParseList(text string) (List, error) {
	fields := strings.Split(text, ",")
	rotation, numberErr := strconv.ParseUint(fields[0], 10, 8)
	if _, keysErr := newQuorum("", fields[1:], 0); numberErr != nil || keysErr != nil {
		return List{}, fmt.Errorf("%q is not a rotation and its publishers, with commas between them", text)
	}
	return List{int(rotation), fields[1:]}, nil
}

// majority returns who must sign a change from the list, if its files need so many signatures.
func (l List) majority(needed int) quorum {
	q, _ := newQuorum("", l.Publishers, min(needed, len(l.Publishers))) // as ParseList has done
	return q.majority()
}

// readDraft takes the statements of the kept line.
func (f *File) readDraft(kept map[string]string) {
	f.last = cmp.Or(f.Proposal, PublicKey(kept[lastName]))
	for text := range strings.SplitSeq(kept[afterName], ";") {
		if list, err := ParseList(text); err == nil && f.Proposal != "" && list.Rotation < f.Rotation {
			f.after = append(f.after, list)
		}
	}
}

// stating adds a statement to the kept line of a text that is not signed. A text without a line that fits gets one.
func stating(text []byte, name, value string) []byte {
	text, field := tidy(text), []byte(" "+name+":"+value)
	if _, end, fits := keptFields(text); fits {
		return slices.Concat(text[:end], field, text[end:])
	}
	text = bare(text)
	return slices.Concat([]byte("# kept "+keptSum(text)), field, []byte("\n"), text)
}

// isFirst reports whether f is a network's first file. Nobody publishes that, so it has no say beside another.
func (f *File) isFirst() bool { return f.Serial <= 1 && f.Proposal == "" }

// NeedsLastKey reports whether f is a text that AsDraft must mark before it is signed and passed on.
func (f *File) NeedsLastKey() bool { return f.Signed == nil && f.Proposal == "" && !f.isFirst() }

// AsDraft returns the text of such a file, with the public key that is to sign last.
func (f *File) AsDraft(last string) []byte { return stating([]byte(f.Text), lastName, last) }

// LastKey returns the public key that must sign last, or nothing.
func (f *File) LastKey() string { return f.last }

// IsDraft reports whether f names a key to sign last, and lacks its signature.
func (f *File) IsDraft() bool { return f.last != "" && !signedByKey(f.Signed, f.last) }

var errDraft = errors.New("it is a draft, which counts only once `peersample publish` has completed it, in the folder in which it was made; " +
	"`peersample network show` then prints the file to install")

// Replacing states in the text of a change from f that it replaces f's publishers, and those of some rival drafts.
func (f *File) Replacing(change []byte, rivals ...List) []byte {
	lists := []string{f.List().String()}
	for _, rival := range rivals {
		lists = append(lists, rival.String())
	}
	return stating(change, afterName, strings.Join(lists, ";"))
}

// From returns the rotation that was in force when a change of keys was made.
func (f *File) From() int {
	if len(f.after) == 0 {
		return f.Rotation - 1
	}
	return f.after[0].Rotation
}

// Replaces reports whether a change of keys states that it replaces a list. Nodes that have that list will then take it.
func (f *File) Replaces(list List) bool {
	return slices.ContainsFunc(f.after, func(l List) bool { return l.String() == list.String() })
}

// CheckReplacing demands the signatures of over half of each list that a change replaces. So
// no node passes on a copy that those with another of the lists would refuse.
func (f *File) CheckReplacing() error {
	for _, list := range f.after {
		if len(list.Publishers) == 0 { // release 0.8 recorded only the rotation of a draft
			continue
		}
		if err := list.majority(f.MinSignatures).approve(f.Signed, fmt.Sprintf("the publishers of rotation %d (%s)", list.Rotation, strings.Join(list.Publishers, ", "))); err != nil {
			return err
		}
	}
	return nil
}

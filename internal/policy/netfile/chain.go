package netfile

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// MaxChain bounds the files that a node keeps: one for each change of publishers.
	MaxChain = 256
	// tieTime is twice as long as a file takes to reach every node.
	tieTime = 2 * time.Minute
)

// Chain is the newest file for which the publishers of a node's local file vouch, directly
// or through their successors, and the changes of publishers that lead to it. It is not
// safe for concurrent use.
//
// Two files with one serial must end the same way at every node, so the publishers who
// signed one can replace it with another of a higher digest. But a thief of their keys must
// not undo in that way the file that replaced them. Only time tells the two cases apart.
// So replaced publishers keep that right for tieTime, or until the next serial.
type Chain struct {
	// files is in order of edition. Besides the newest, it needs only those that change the publishers.
	files   []*File
	tieEnds time.Duration
}

// NewChain starts from a local file, which is trusted, and goes on through the signed files
// that the node has kept. It drops those that do not follow from the local file, whatever
// their serials. So installing a file with other publishers undoes all that a thief has signed.
func NewChain(local *File, kept [][]byte) *Chain {
	var earlier, later []*File
	for _, signed := range kept {
		f, err := Parse(signed)
		switch {
		case err != nil || f.Signed == nil || f.Network != local.Network:
		case local.Edition.After(f.Edition):
			earlier = append(earlier, f)
		case f.copies(local):
			// Only the signed copy can be passed on.
			local = f
		default:
			later = append(later, f)
		}
	}
	c := &Chain{tieEnds: math.MinInt64}
	// The earlier files are of use to peers that have missed them.
	if n := len(earlier); n > 0 && earlier[n-1].leadsTo(local) {
		for _, f := range earlier[max(0, n-MaxChain/2):] {
			c.push(f)
		}
	}
	c.push(local)
	for _, f := range later {
		if f.Edition.After(c.Newest().Edition) && c.Newest().signers.approve(f.Signed) == nil {
			c.push(f)
		}
	}
	return c
}

// splitSigned is Split for a file that must be signed.
func splitSigned(text []byte) (body, signed []byte, err error) {
	body, signed, err = Split(text)
	if err == nil && signed == nil {
		err = errors.New("the file is not signed")
	}
	return body, signed, err
}

// copies reports whether f is the signed form of a file that is not signed.
func (f *File) copies(plain *File) bool {
	return plain.Signed == nil && reflect.DeepEqual(f.Settings, plain.Settings)
}

func (f *File) leadsTo(next *File) bool {
	return f.signers.equal(next.signers) || f.signers.approve(next.Signed) == nil
}

// push adds a file. A signed one takes the place of the last, unless that changed the publishers.
func (c *Chain) push(f *File) {
	n := len(c.files)
	lastKeptPublishers := n > 1 && c.files[n-1].signers.equal(c.files[n-2].signers)
	if f.Signed != nil && lastKeptPublishers {
		c.files = c.files[:n-1]
	}
	c.files = append(c.files, f)
}

// Newest returns the file in force.
func (c *Chain) Newest() *File { return c.files[len(c.files)-1] }

// Check returns what Take would, and changes nothing.
func (c *Chain) Check(text []byte, now time.Duration) error {
	_, _, err := c.judge(text, now)
	return err
}

// Take puts a signed file in force, or says why not.
func (c *Chain) Take(text []byte, now time.Duration) error {
	f, follows, err := c.judge(text, now)
	if err != nil {
		return err
	}
	if f.Serial > c.Newest().Serial {
		c.tieEnds = now + tieTime
	}
	c.files = c.files[:follows]
	c.push(f)
	return nil
}

// judge also returns how many of the chain's files the new one follows. The
// signatures come first, so that the TOML parser reads only what publishers wrote.
func (c *Chain) judge(text []byte, now time.Duration) (f *File, follows int, err error) {
	body, signed, err := splitSigned(text)
	if err != nil {
		return nil, 0, err
	}
	newest := c.Newest()
	follows = len(c.files)
	disapproval := newest.signers.approve(signed)
	if disapproval != nil {
		// It may be a rival of the newest file, by the publishers who signed that.
		follows = slices.IndexFunc(c.files, func(held *File) bool { return held.Serial == newest.Serial })
		if follows == 0 || now >= c.tieEnds || c.files[follows-1].signers.approve(signed) != nil {
			return nil, 0, disapproval
		}
	}
	f, err = parse(body, signed)
	switch {
	case err != nil:
		return nil, 0, err
	case disapproval != nil && f.Serial > newest.Serial:
		return nil, 0, disapproval
	case f.Network != newest.Network:
		return nil, 0, f.CheckNetwork(newest.Network)
	case !f.Edition.After(newest.Edition):
		return nil, 0, fmt.Errorf("it has serial %d, and serial %d is in force", f.Serial, newest.Serial)
	case follows >= MaxChain:
		return nil, 0, fmt.Errorf("the publishers have changed %d times; install a newer local file", MaxChain)
	}
	// NewChain reads the file again with Parse, and must not find fault with it then.
	return f, follows, f.checkUnedited()
}

// Next returns the signed file that a node with that edition needs first, or nil.
func (c *Chain) Next(held wire.Edition) []byte {
	for _, f := range c.files {
		if f.Signed != nil && f.Edition.After(held) {
			return f.Signed
		}
	}
	return nil
}

// Signed returns the files to keep for NewChain.
func (c *Chain) Signed() (kept [][]byte) {
	for _, f := range c.files {
		if f.Signed != nil {
			kept = append(kept, f.Signed)
		}
	}
	return kept
}

// Package netfile reads, signs and orders a network's file. It does no I/O.
//
// The file is TOML. A signed one is a note in the format of golang.org/x/mod/sumdb/note,
// whose text is the line [Heading] and then the TOML.
package netfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// MaxSize holds the most seeds, publishers and signatures, with room for comments.
	MaxSize = wire.MaxFile
	// MaxSerial fits a time in seconds, or a date as YYYYMMDDNN, and is a plain number in JSON.
	MaxSerial = math.MaxUint32
)

// ErrCutShort means that a file seems to have lost its end.
var ErrCutShort = errors.New("the file seems to be cut short")

// ErrNoFloor refuses a private network's default floor to a node that has a file, whose last lines may be lost.
var ErrNoFloor = fmt.Errorf("%w: it has no floor; if it is whole, give min-prefixes", ErrCutShort)

// Settings are the keys of a network's file. A running daemon can change those tagged "reload".
type Settings struct {
	Network       string   `toml:"network"`
	Serial        int64    `toml:"serial" reload:"yes"`
	Publishers    []string `toml:"publishers" reload:"yes"`
	MinSignatures int      `toml:"min-signatures" reload:"yes"`
	Seeds         []string `toml:"seeds" reload:"yes"`
	MinPrefixes   int      `toml:"min-prefixes" reload:"yes"`
	// Confirmed is when the publishers last found MinPrefixes right.
	Confirmed Date `toml:"confirmed" reload:"yes"`
	// ShrunkAt is the serial at which they last accepted a loss.
	ShrunkAt int64 `toml:"shrunk-at" reload:"yes"`
	// Rotation numbers the list of keys. It is zero in a network that has yet to make its first numbered change.
	Rotation int `toml:"rotation" reload:"yes"`
	// Each of the Timers can sign a file by itself, if that only confirms the floor and moves it by a step a day.
	Timers []string `toml:"timers" reload:"yes"`
	// Proposal is the key that signs a change of keys last. Other files lack it.
	Proposal string `toml:"proposal" reload:"yes"`
	// PublishersAt marked a change of keys in 0.6.0. It matters only in reading what that release has stored.
	PublishersAt int64 `toml:"publishers-at" reload:"yes"`

	// These have no effect. Signed files that hold them can't be edited, and must still open.
	MinPrefixesIPv4  int    `toml:"min-prefixes-ipv4" reload:"yes"`
	MinPrefixesIPv6  int    `toml:"min-prefixes-ipv6" reload:"yes"`
	UnmovedConfirmed Date   `toml:"unmoved-confirmed" reload:"yes"`
	UnmovedUnit      string `toml:"unmoved-unit" reload:"yes"`
	// Nor has MinPrefixes any beside this key of release 0.8: see [File.Floor].
	MovedMinPrefixes int `toml:"moved-min-prefixes" reload:"yes"`

	// These say what a prefix is. A node takes them only from its local file.
	ASMap string `toml:"asmap" reload:"yes"`
	// ASCap is how many prefixes one AS of that map counts for at most.
	ASCap      float64 `toml:"as-cap" reload:"yes"`
	Private    bool    `toml:"private"`
	IPv4Prefix int     `toml:"ipv4-prefix"`
	IPv6Prefix int     `toml:"ipv6-prefix"`
	// Family is the address family that counts: ipv4, ipv6 or both, which is the default.
	Family string `toml:"family" reload:"yes"`

	// Votes says that the network votes by polls. A node takes it only from its local file.
	Votes bool `toml:"votes" reload:"yes"`
	// ASMapSHA256 is the hash of the only AS map that a node may have, or NoMap. If it is empty, any will do.
	ASMapSHA256 string `toml:"asmap-sha256" reload:"yes"`
	// UnitSince is the date of the last announced change, if there has been one.
	UnitSince Date `toml:"unit-since" reload:"yes"`

	Announcement
}

// File is a network's file that has been found well formed. It never changes.
type File struct {
	Settings
	// Edition orders the files of one rotation. Its digest covers the text but not the signatures, so nobody
	// makes a newer file by adding or dropping one.
	Edition wire.Edition
	// Signed is the whole signed file, or nil if it is not signed.
	Signed []byte
	// Text is the whole file, signed or not.
	Text string
	// Targets are the seeds, parsed.
	Targets []names.Target
	// Counted is Family, parsed.
	Counted prefix.Family

	signers, timers quorum
	drafting
	// origins says which file set each topic. Version is zero unless the file is a merger of several.
	origins [len(topics)]origin
	version wire.Edition
	// amends says that the file tells which topics it has kept, and merger that it was made of several.
	amends, merger bool
	// follows is the Proposal of the last change of keys before this file, if it tells that.
	follows string
	// basis is zero unless the kept line states one: see Basis.
	basis int
	// unturned is the file that Turned has made this one of, or nil.
	unturned *File
	// proof holds the signatures of its rank.
	proof []byte
	// sealed says that the text starts with its own checksum, as all do that Sign makes. Those of earlier releases lack it.
	sealed bool
	// ambiguous is the error for a text that gives a key twice. Only a file that a node has stored may do that.
	ambiguous error
}

// unsignedDigest ranks a file that is not signed below every signed file of its serial.
var unsignedDigest = [len(wire.Edition{}.Digest)]byte{len(wire.Edition{}.Digest) - 1: 1}

// Parse reads a file, signed or not. It does not ask who may sign it: see Chain.
func Parse(text []byte) (*File, error) {
	body, signed, err := Split(text)
	if err != nil {
		return nil, err
	}
	f, err := parse(body, signed)
	if err != nil {
		return nil, err
	}
	return f, f.checkUnedited()
}

// parse takes the two results of Split.
func parse(body, signed []byte) (*File, error) {
	f := &File{Signed: signed, Text: string(body), Edition: wire.Edition{Digest: unsignedDigest}}
	decoder := toml.NewDecoder(bytes.NewReader(body))
	// A key that a later release has added must not keep a signed floor from this one.
	if signed == nil {
		decoder.DisallowUnknownFields()
	}
	if err := decoder.Decode(&f.Settings); err != nil {
		return nil, explain(err)
	}
	faults := []error{f.readKeys(), f.readSeeds(), f.checkNumbers(), f.checkMapKey(), CheckEnd(body, f.Serial != 0 || len(f.Publishers) > 0)}
	faults = append(faults, f.readFamily(), f.Confirmed.check("confirmed"), f.UnitSince.check("unit-since"), f.checkAnnouncement())
	_, f.ambiguous = KeysIn(body)
	f.Edition.Serial = uint32(f.Serial)
	if signed != nil {
		f.Text, f.Edition.Digest, f.proof = string(signed), digestOf(body), proofIn(signed)
		f.sealed = bytes.Equal(body, seal(bytes.TrimPrefix(body, []byte(Heading))))
		faults = append(faults, f.checkComplete())
	} else if f.ambiguous != nil {
		faults = append(faults, f.ambiguous)
	} else if len(f.Publishers) > 1 && f.MinSignatures == 0 {
		faults = append(faults, fmt.Errorf("%w: it names %d publishers and no min-signatures; if it is whole, say how many must sign", ErrCutShort, len(f.Publishers)))
	}
	if err := errors.Join(faults...); err != nil {
		return nil, err
	}
	f.readOrigins(body)
	return f, nil
}

func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// CheckEnd refuses a file that may have been cut inside its floor, or inside any number if it is numbered:
// one with a serial or publishers. TOML itself notices a cut inside any other value.
func CheckEnd(body []byte, numbered bool) error {
	last := body[bytes.LastIndexByte(body, '\n')+1:]
	inComment := bytes.ContainsRune(last, '#')
	isFloor := slices.ContainsFunc(entriesIn(last), func(e entry) bool { return strings.HasSuffix(e.key, "min-prefixes") })
	if (numbered || isFloor) && !inComment && len(bytes.TrimRight(last, "0123456789")) < len(last) {
		return fmt.Errorf("%w: it ends in a number; if it is whole, end its last line", ErrCutShort)
	}
	return nil
}

func (f *File) readSeeds() error {
	texts := names.SplitList(f.Seeds)
	if len(texts) > learn.MaxSeeds {
		return fmt.Errorf("seeds: there are %d, and the limit is %d", len(texts), learn.MaxSeeds)
	}
	for _, text := range texts {
		seed, err := names.Parse(text)
		if err != nil {
			return fmt.Errorf("seed %q: %w", text, err)
		}
		f.Targets = append(f.Targets, seed)
	}
	return nil
}

func (f *File) readFamily() (err error) {
	f.Counted, err = prefix.ParseFamily(f.Family)
	return err
}

func (f *File) checkNumbers() error {
	if f.Serial < 0 || f.Serial > MaxSerial {
		return fmt.Errorf("serial %d: must be from 1 to %d", f.Serial, uint32(MaxSerial))
	}
	if f.ShrunkAt < 0 || f.ShrunkAt > f.Serial {
		return fmt.Errorf("shrunk-at %d: must be the serial of this file (%d) or of an earlier one", f.ShrunkAt, f.Serial)
	}
	if f.PublishersAt < 0 || f.PublishersAt > f.Serial {
		return fmt.Errorf("publishers-at %d: must be the serial of this file (%d) or of an earlier one", f.PublishersAt, f.Serial)
	}
	return cmp.Or(CheckFloor(f.MinPrefixes), CheckFloor(f.MovedMinPrefixes), CheckCap(f.ASCap))
}

// CheckFloor refuses a number that can't be a floor.
func CheckFloor(floor int) error {
	if floor < 0 || floor > math.MaxInt32 {
		return fmt.Errorf("min-prefixes %d: must not be negative, or over %d", floor, math.MaxInt32)
	}
	return nil
}

// checkComplete demands of a signed file all that it replaces. One without publishers
// could never be followed by another.
func (f *File) checkComplete() error {
	switch {
	case f.Network == "":
		return errors.New("a signed file must give network")
	case f.Serial == 0:
		return errors.New("a signed file must give serial, from 1 up")
	case len(f.Publishers) == 0:
		return errors.New("a signed file must give publishers, the keys that may sign the next")
	case f.MinPrefixes == 0:
		return errors.New("a signed file must give min-prefixes")
	}
	return nil
}

// CheckNetwork refuses the file of another network.
func (f *File) CheckNetwork(network string) error {
	if f.Network != network {
		return fmt.Errorf("it is for the network %q, and this is %q", f.Network, network)
	}
	return nil
}

// Rank orders files.
func (f *File) Rank() wire.Rank { return wire.Rank{Rotation: f.Rotation, Edition: f.Edition} }

// Needed returns how many of the file's publishers must sign the next.
func (f *File) Needed() int { return f.signers.needed }

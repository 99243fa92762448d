package policy

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// Counting is how a node counts prefixes. It takes that only from its local settings.
type Counting struct {
	// Rules have a Cap only if those settings give one. They have neither a Unit nor a lookup.
	Rules prefix.Rules
	// ASMap may be nil. Named is the asmap-sha256 that it must meet.
	ASMap *asmap.Map
	Named string
}

// Unit spells that out.
func (c Counting) Unit() netfile.Unit {
	u := netfile.Unit{Family: c.Rules.Family, Private: c.Rules.Private, Bits4: c.Rules.Bits4, Bits6: c.Rules.Bits6, Cap: c.Rules.Cap}
	if c.ASMap != nil {
		u.Map = c.ASMap.SHA256()
	}
	return u.Filled()
}

// Tag is the Unit of the node's rules. The sizes that it has seen are void under another.
// A map that nobody has named keeps the tag, since no floor comes with it. So does a new cap.
func (c Counting) Tag() uint32 {
	u := c.Unit()
	if c.Named == "" {
		u.Map = netfile.NoMap
	}
	return max(1, crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %d %s", u.Family, u.Bits4, u.Bits6, u.Map)))
}

// rules completes Rules, for a floor whose file gives a cap or zero.
func (c Counting) rules(floor int, published float64) prefix.Rules {
	r := c.Rules
	if r.Unit = c.Tag(); c.ASMap != nil {
		r.AS, r.Cap = c.ASMap.Lookup, quota.Effective(cmp.Or(r.Cap, published, netfile.UsualCap(floor)))
	}
	return r
}

// differences returns the keys by which a file's floor counts something else. Local is the node's local file.
func (c Counting) differences(f, local *netfile.File) []string {
	return f.Unit().Differences(c.Unit(), local.Unit())
}

// admitCap returns the cap that a node takes from a signed file, if its local one is of an earlier release and gives none. The publishers
// can't lift it far. A cap that the network has shrunk away from is lowered, which only makes the node count less.
func (l *Local) admitCap(f *netfile.File) float64 {
	return min(f.ASCap, netfile.MostCap(max(f.Floor(), l.File.Floor())))
}

// Next returns how the node counts from the date that its local file announces.
func (l *Local) Next() Counting {
	next, f := l.Counting, l.File
	if f.NextFamily != "" {
		next.Rules.Family = f.Turned().Counted
	}
	if f.NextASMapSHA256 != "" {
		next.ASMap, next.Named = l.NextMap, f.NextASMapSHA256
	}
	next.Rules.Cap = cmp.Or(f.NextASCap, next.Rules.Cap)
	return next
}

// UntaggedAs returns a Tag for the sizes that a release before 0.9 has saved. That can't start from a file
// which tells of an announced change, so it has counted as before the change.
func (l *Local) UntaggedAs() uint32 {
	if l.File.UnitSince != "" {
		return ^l.Tag()
	}
	return l.Tag()
}

// hasTurned reports whether the node is to count as Next does, when the network's file stands so.
// The publishers say when. But once it has seen a size hold there it never turns back, or a stolen key could take its map away.
// Until then it may, since a node that was off has yet to hear whether the change was called off.
// A size from before the date shows nothing: the node may have missed the change that this one takes back.
func (l *Local) hasTurned(network *netfile.File, now time.Time) bool {
	next := l.Next()
	return l.File.Announces() && (l.File.IsDue(now) && l.LastTag == next.Tag() && l.LastTag != l.Tag() || next.differences(network, l.File.Turned()) == nil)
}

// ownsFloor reports whether the node's floor is its operator's, and so in the node's unit, rather than a file's.
func (l *Local) ownsFloor(newest *netfile.File) bool {
	return l.Floor != l.File.MinPrefixes && (l.IgnorePublishers || newest.Signed == nil && !newest.IsMerger())
}

// CheckCounts refuses a local file whose floor counts something else than the node does, before its date and after. Former is the file that it replaces.
func (l *Local) CheckCounts(former *netfile.File) error {
	keys := l.differences(l.File, former)
	if keys == nil || l.ownsFloor(l.File) || l.File.Announces() && l.Next().differences(l.File.Turned(), former) == nil {
		return nil
	}
	return fmt.Errorf("the file's floor counts %v, and the node %v: that needs a restart, with no other setting for %s", l.File.Unit(), l.Unit(), strings.Join(keys, " and "))
}

// toInstall returns the sentence for Lacks, or nothing. File is the network's as it stands for the node.
func (f *InForce) toInstall(local *Local, file *netfile.File) (text string) {
	switch next := local.Next(); {
	case f.Barred:
		text = fmt.Sprintf("The network counts %v, and this node %v, so it has no floor", file.Unit(), f.Counting.Unit())
	case file.Announces() && next.differences(file.Turned(), local.File.Turned()) != nil:
		text = fmt.Sprintf("From %s the network counts %v, and this node will then refuse", file.NextDate, file.Turned().Unit())
		file = file.Turned()
	default:
		return ""
	}
	text += ": get the newest network file from the network's publishers, and not from a node, and install it"
	if file.Unit().Mapped() {
		text += fmt.Sprintf(" with their AS map %s beside it", cmp.Or(file.ASMap, "file"))
	}
	return text + ", and reload."
}

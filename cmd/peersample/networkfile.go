package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// layer is one settings file.
type layer struct {
	// text is as it was read, and given is what it says.
	text  []byte
	given settings
}

// numbered reports whether the settings are part of a series of network files.
func (s *settings) numbered() bool {
	return s.Serial != 0 || len(s.Publishers) > 0 || s.MinSignatures != 0 || s.Confirmed != "" || s.ShrunkAt != 0 || s.PublishersAt != 0 ||
		s.Rotation != 0 || len(s.Timers) > 0 || s.Proposal != "" || s.Announces() || s.UnitSince != ""
}

// readLayer sets the keys that a file gives, which must be among those allowed. The file may be signed.
func (s *settings) readLayer(path string, allowed []setting) (layer, error) {
	text, err := readText(path)
	if err != nil {
		return layer{}, err
	}
	body, signed, err := netfile.Split(text)
	if err != nil {
		return layer{}, err
	}
	l := layer{text: text}
	if err := l.given.decode(body, allowed); err != nil {
		return layer{}, err
	}
	if signed != nil {
		_, err = netfile.Parse(signed)
	} else if l.given.numbered() {
		err = netfile.CheckEnd(body, true)
	}
	if err != nil {
		return layer{}, err
	}
	return l, s.decode(body, allowed)
}

// networkFile returns the library's Config.NetworkFile, or nil if nothing gives a serial or
// publishers. Shipped is the last file that does. If it holds a node's own settings too,
// or if flags override it, a file is made up that says what the settings say.
func (s *settings) networkFile(shipped layer) ([]byte, error) {
	if !s.numbered() {
		return nil, nil
	}
	f, err := netfile.Parse(shipped.text)
	if err == nil && (f.Signed != nil || f.IsMerger()) && f.Network != s.Network {
		return nil, fmt.Errorf("network is %+q, and the signed file is for %+q: leave the setting out, or give that network's own file", s.Network, f.Network)
	}
	if err == nil && s.agreesWith(f) {
		if (f.Signed != nil || f.IsMerger()) && !s.IgnorePublishers {
			s.MinPrefixes = f.Floor() // the node goes by this, so it is what "check" must print
		}
		return shipped.text, nil
	}
	// The next version is made from this text, so it must have all that was shipped, and nothing that is this node's own.
	made, given := s.Settings, &shipped.given
	made.Seeds, made.MinPrefixes, made.ASCap = given.Seeds, given.MinPrefixes, given.ASCap
	made.Votes, made.Private, made.IPv4Prefix, made.IPv6Prefix = given.Votes, given.Private, given.IPv4Prefix, given.IPv6Prefix
	made.Family = cmp.Or(given.Family, made.Family)
	if made.ASMapSHA256 != given.ASMapSHA256 { // the shipped one would keep this node from starting
		made.ASMapSHA256 = ""
	}
	if _, made.ASMap = filepath.Split(cmp.Or(given.ASMap, made.ASMap)); made.ASMapSHA256 == "" { // any node may then have a map of its choice
		made.ASMap = ""
	}
	_, made.NextASMap = filepath.Split(made.NextASMap)
	if made.IPv4Prefix == prefix.DefaultBits4 && made.IPv6Prefix == prefix.DefaultBits6 {
		made.IPv4Prefix, made.IPv6Prefix = 0, 0
	}
	return made.Marshal()
}

func (s *settings) agreesWith(f *netfile.File) bool {
	return f.Network == s.Network && f.Serial == s.Serial && f.Confirmed == s.Confirmed && f.ShrunkAt == s.ShrunkAt && f.PublishersAt == s.PublishersAt &&
		f.MinSignatures == s.MinSignatures && slices.Equal(f.Publishers, s.Publishers) &&
		f.Rotation == s.Rotation && slices.Equal(f.Timers, s.Timers) && f.Proposal == s.Proposal && f.NextDate == s.NextDate
}

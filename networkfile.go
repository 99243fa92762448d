package peersample

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/enforce"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// The errors of Publish wrap one of these.
var (
	// ErrFileRefused: the file is malformed, forged, not newer, short of signatures or for
	// another network, or the node follows no publishers.
	ErrFileRefused = enforce.ErrRefused
	// ErrFileDoubtful: the file holds a likely mistake. PublishOptions.Force overrides it.
	ErrFileDoubtful = enforce.ErrDoubtful
)

// FileSource is where the network's file in force came from.
type FileSource string

// The sources of a network's file.
const (
	// FileLocal: Config.NetworkFile, or SetNetworkFile.
	FileLocal FileSource = enforce.Local
	// FilePublished: Publish, on this node.
	FilePublished FileSource = enforce.Published
	// FilePeer: another node.
	FilePeer FileSource = enforce.Peer
	// FileDisk: the state directory, which kept it from earlier.
	FileDisk FileSource = enforce.Disk
)

// NetworkFileStatus describes the network's file in force.
type NetworkFileStatus struct {
	// Serial is zero if the file has none, or if there is no file.
	Serial uint32 `json:"serial"`
	// Digest, in hex, tells signed files of one serial apart. It is empty unless the file is signed.
	Digest string     `json:"digest"`
	Source FileSource `json:"source"`
	// From is valid if Source is FilePeer.
	From netip.AddrPort `json:"from"`
	// MinSignatures of the Publishers must sign the next file.
	Publishers    []string `json:"publishers,omitzero"`
	MinSignatures int      `json:"minSignatures"`
	// Follows says that the node takes newer signed files.
	Follows bool `json:"follows"`
	// Text is the whole file, with any signatures. It is empty unless the file names publishers.
	// While files that were published at once count together, it has the settings in force, and no signatures.
	Text string `json:"text"`
	// Rotation is the number of the file's list of keys, which each change raises. It is zero if the file gives none.
	Rotation uint32 `json:"rotation"`
	// Each of the Timers can confirm the floor by itself, and move it by 2% a day.
	Timers []string `json:"timers,omitzero"`
}

// fileStatus needs the driver's Do.
func (n *Node) fileStatus() NetworkFileStatus {
	f := n.policy
	s := NetworkFileStatus{Serial: f.File.Edition.Serial, Source: FileSource(f.Source)}
	if s.Source == FilePeer {
		s.From = f.Giver.AddrPort()
	}
	if f.File.Signed != nil {
		s.Digest = fmt.Sprintf("%x", f.File.Version().Digest)
	}
	if len(f.File.Publishers) > 0 {
		s.Text, s.Publishers = f.File.Text, slices.Clone(f.File.Publishers)
		s.Rotation, s.Timers = uint32(f.File.Rotation), slices.Clone(f.File.Timers)
		s.MinSignatures, s.Follows = f.File.Needed(), !n.config.IgnorePublishers
	}
	return s
}

// PublishOptions qualify Publish.
type PublishOptions struct {
	// Force publishes a file in spite of ErrFileDoubtful.
	Force bool
	// DryRun only looks for mistakes. It does not count the signatures, so each signer can use it.
	DryRun bool
}

// Publish gives the node a signed network file. The node saves it, applies its floor, seeds and
// publishers, and passes it on. It is no error if that very file is in force already, provided that this
// copy has the signatures that peers demand. A disk that fails, or takes over 4 seconds, is
// an error. After an error nothing has changed, now or after a restart, unless it says that the disk could not be put back.
func (n *Node) Publish(signed []byte, options PublishOptions) error {
	return n.PublishContext(context.Background(), signed, options)
}

// PublishContext is Publish for a caller that may give up. It changes nothing if ctx ends before the file is saved.
func (n *Node) PublishContext(ctx context.Context, signed []byte, options PublishOptions) error {
	return n.policy.Publish(ctx, signed, options.Force, options.DryRun)
}

// SetNetworkFile replaces Config.NetworkFile, and the floor of Config that takes the place
// of an unsigned file's. If the node holds a newer signed file for which the new one's publishers
// vouch, that stays in force. It takes a change of family or AS map that the file announces for a date, and reads
// that map. It refuses a file whose floor counts anything else than the node does: see PrepareReload. After an error nothing has changed.
func (n *Node) SetNetworkFile(text []byte, floors Floors) error {
	config := Config{Network: n.config.Network, NetworkFile: text, Private: n.rules.Private, Merged: n.config.Merged, MinPrefixes: floors.All, NextASMap: n.given.NextASMap}
	var given policy.Local
	var err error
	if given.File, err = config.mergeFile(); err != nil {
		return invalid(err)
	}
	given.Floor, err = completeFloor(config.MinPrefixes, n.rules.Private)
	if err = cmp.Or(err, enforce.ReadNextMap(&given, config.NextASMap)()); err != nil {
		return invalid(err)
	}
	return invalid(n.policy.Install(func(l *policy.Local) error {
		former := l.File
		l.File, l.Floor, l.NextMap = given.File, given.Floor, given.NextMap
		if named := l.File.ASMapSHA256; named != "" && netfile.CheckMap(named, l.ASMap) == nil {
			l.Named = named
		}
		return l.CheckCounts(former)
	}))
}

// invalid marks an error as one of the caller's, unless it is nil.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
}

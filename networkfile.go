package peersample

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

// The errors of Publish wrap one of these.
var (
	// ErrFileRefused: the file is malformed, forged, not newer, short of signatures or for
	// another network, or the node follows no publishers.
	ErrFileRefused = errors.New("the node does not take the file")
	// ErrFileDoubtful: the file holds a likely mistake. PublishOptions.Force overrides it.
	ErrFileDoubtful = errors.New("the file looks like a mistake")
)

// FileSource is where the network's file in force came from.
type FileSource string

// The sources of a network's file.
const (
	// FileLocal: Config.NetworkFile, or SetNetworkFile.
	FileLocal FileSource = "local"
	// FilePublished: Publish, on this node.
	FilePublished FileSource = "published"
	// FilePeer: another node.
	FilePeer FileSource = "peer"
	// FileDisk: the state directory, which kept it from earlier.
	FileDisk FileSource = "disk"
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
}

func (f *fileStatus) status() NetworkFileStatus {
	s := NetworkFileStatus{Serial: f.File.Edition.Serial, Source: f.Source, From: f.Giver.AddrPort()}
	if f.File.Signed != nil {
		s.Digest = hex.EncodeToString(f.File.Edition.Digest[:])
	}
	if len(f.File.Publishers) > 0 {
		s.Publishers = append(s.Publishers, f.File.Publishers...)
		s.MinSignatures, s.Follows = f.File.Needed(), !f.Ignores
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

// Publish gives the node a signed network file. The node applies its floors, seeds and
// publishers, saves it and passes it on. It is no error if that very file is in force
// already. After an error nothing has changed.
func (n *Node) Publish(signed []byte, options PublishOptions) error {
	return n.publishFile(signed, options.Force, options.DryRun)
}

// SetNetworkFile replaces Config.NetworkFile, and the floors of Config that take the place
// of the file's. If the node holds a newer signed file for which the new one's publishers
// vouch, that stays in force. What a prefix is does not change. After an error nothing has changed.
func (n *Node) SetNetworkFile(text []byte, floors Floors) error {
	config := Config{
		Network: n.config.Network, NetworkFile: text,
		MinPrefixes: floors.All, MinPrefixesIPv4: floors.IPv4, MinPrefixesIPv6: floors.IPv6,
	}
	config, file, err := config.withFile()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	config.Private = n.rules.Private
	complete, err := config.floors()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.setFile(file, complete)
	return nil
}

// withFile returns the Config with its unset fields taken from NetworkFile, and that file.
func (c Config) withFile() (Config, *netfile.File, error) {
	f, err := netfile.Parse(c.NetworkFile)
	if err != nil {
		return c, nil, fmt.Errorf("network file: %w", err)
	}
	c.Network = cmp.Or(c.Network, f.Network)
	f.Network = cmp.Or(f.Network, c.Network)
	if err := f.CheckNetwork(c.Network); err != nil {
		return c, nil, fmt.Errorf("network file: %w", err)
	}
	c.MinPrefixes = cmp.Or(c.MinPrefixes, f.MinPrefixes)
	c.MinPrefixesIPv4 = cmp.Or(c.MinPrefixesIPv4, f.MinPrefixesIPv4)
	c.MinPrefixesIPv6 = cmp.Or(c.MinPrefixesIPv6, f.MinPrefixesIPv6)
	c.ASMap = cmp.Or(c.ASMap, f.ASMap)
	c.Private = c.Private || f.Private
	c.IPv4PrefixBits = cmp.Or(c.IPv4PrefixBits, f.IPv4Prefix)
	c.IPv6PrefixBits = cmp.Or(c.IPv6PrefixBits, f.IPv6Prefix)
	return c, f, nil
}

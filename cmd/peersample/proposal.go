package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// Two changes from one list of keys would split the nodes, so the signers prevent that.
// Each change names a proposal's key, which signs last and only once. And each publisher signs
// for only one proposal at each rotation. Two majorities share a publisher, so only one change is completed.

// proposalFile holds the key of the drafts that were made in this folder, until one is published.
const proposalFile = "proposal.key"

// proposalKey returns the public half of this folder's proposal, which it makes if need be.
func proposalKey() (string, error) {
	public, err := makeKey(proposalFile)
	if errors.Is(err, os.ErrExist) {
		return publicKeyIn(proposalFile)
	}
	return public, err
}

// signer signs with key files.
type signer struct{ abandon bool }

func newSigner(cmd *cobra.Command) *signer {
	s := new(signer)
	cmd.Flags().BoolVar(&s.abandon, "abandon", false, "sign a change of keys though the key has signed another's draft, which will never be published")
	return s
}

func (s *signer) sign(text []byte, keyFile string) ([]byte, error) {
	signed, err := signWith(text, keyFile)
	if err != nil {
		return nil, err
	}
	f, err := netfile.Parse(signed)
	// Nothing makes the proposal's key sign last, so a change that it has signed is recorded too.
	if err != nil || f.Proposal == "" {
		return signed, err
	}
	return signed, s.pledge(f, keyFile)
}

func signWith(text []byte, keyFile string) ([]byte, error) {
	secret, err := readText(keyFile)
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", keyFile, err)
	}
	return netfile.Sign(text, string(secret))
}

// pledge records beside a key for which proposal it signs at a rotation, and refuses a second one.
func (s *signer) pledge(draft *netfile.File, keyFile string) error {
	keyFile, err := filepath.EvalSymlinks(keyFile)
	if err != nil {
		return fmt.Errorf("a change of keys needs a key in a file, beside which it is recorded: %w", err)
	}
	path := fmt.Sprintf("%s.rotation-%d", keyFile, draft.Rotation)
	return store.Update(path, []byte(draft.Proposal), ownerOnly, func() error {
		text, err := readText(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%s: %w", path, err)
		}
		// An earlier release left the record empty if it was killed, and had then given out no signature.
		if pledged := strings.TrimSpace(string(text)); pledged == "" || pledged == draft.Proposal || s.abandon {
			return nil
		}
		return fmt.Errorf("%s has signed a draft of rotation %d that was made elsewhere, and two such changes would split the network: "+
			"have its maker publish it or draft the new one, or give --abandon if its %s is gone for good", keyFile, draft.Rotation, proposalFile)
	})
}

// savedChange names the file in which complete keeps a change.
func savedChange(rotation int) string { return fmt.Sprintf("rotation-%d.signed", rotation) }

func errComplete(saved string) error {
	return fmt.Errorf("%s is complete, and nodes may have it: publish that, and then make this change", saved)
}

// complete gives a draft of a change its last signature, and destroys the key that made it.
// The change is saved first, since from then on it can only be published, and never withdrawn.
func complete(ctx context.Context, cmd *cobra.Command, c *client.Client, draft *netfile.File, force bool) ([]byte, error) {
	if err := checkDraft(ctx, c, draft, force); err != nil {
		return nil, suggestForce(err)
	}
	saved := savedChange(draft.Rotation)
	if public, err := publicKeyIn(proposalFile); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if public != draft.Proposal {
		return nil, fmt.Errorf("the draft's %s is not here: publish it from the folder in which it was made, or publish %s if that folder has it", proposalFile, saved)
	}
	signed, err := signWith(draft.Signed, proposalFile)
	if err != nil {
		return nil, err
	}
	if err := store.Create(saved, signed, readableByAll); errors.Is(err, os.ErrExist) {
		return nil, errComplete(saved)
	} else if err != nil {
		return nil, err
	}
	cmd.PrintErrf("peersample: saved the change as %s; if it is not published now, publish that file\n", saved)
	return signed, store.Remove(proposalFile)
}

// haltedByFloor reports whether a node that refuses still reaches its usual network, as under a thief's floor.
// Such a floor's confirmation sets the usual size aside, and a halted node learns no other.
func haltedByFloor(status *pb.StatusResponse, nextFloor int) bool {
	usual := int(cmp.Or(status.GetUsualPrefixes(), status.GetLargestPrefixes()))
	return usual > 0 && int(status.GetLivePrefixes()) >= max(nextFloor, core.RightFloor(usual))
}

// checkDraft asks a node whether a draft lacks only its last signature.
func checkDraft(ctx context.Context, c *client.Client, draft *netfile.File, force bool) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	inForce, err := fileIn(status)
	if err != nil {
		return err
	}
	if err := rehearse(ctx, c, []byte(draft.Text), force); err != nil {
		return err
	}
	if err := inForce.Approve(draft); err != nil || status.GetServing() || haltedByFloor(status, draft.MinPrefixes) || force {
		return err
	}
	return fmt.Errorf("%w: this node does not serve, so it may have missed another change of keys", peersample.ErrFileDoubtful)
}

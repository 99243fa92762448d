package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// A draft names a key that signs last, at publication, and that stays in the folder in which the draft was made.
const (
	// proposalFile holds that key for changes of keys, until one is published. So a folder completes only one of its drafts.
	proposalFile = "proposal.key"
	// draftKeyFile holds it for all other drafts.
	draftKeyFile = "draft.key"
)

// folderKey returns the public half of one of those keys, which it makes if need be.
func folderKey(keyFile string) (string, error) {
	public, err := makeKey(keyFile)
	if errors.Is(err, os.ErrExist) {
		return publicKeyIn(keyFile)
	}
	if err != nil {
		return "", fmt.Errorf("a draft must be made in a folder that can keep its %s: %w", keyFile, err)
	}
	return public, nil
}

// asDraft returns a text that is to be signed and passed on, in a form that only this folder can publish.
func asDraft(text []byte) ([]byte, error) {
	f, err := netfile.Parse(text)
	if err != nil || !f.NeedsLastKey() {
		return text, err
	}
	last, err := folderKey(draftKeyFile)
	return f.AsDraft(last), err
}

// signLast completes a draft with a key of this folder.
func signLast(draft *netfile.File, keyFile string) ([]byte, error) {
	if public, err := publicKeyIn(keyFile); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if public != draft.LastKey() {
		return nil, fmt.Errorf("the draft's %s is not here: publish it from the folder in which it was made", keyFile)
	}
	return signWith(draft.Signed, keyFile)
}

// savedChange names the file in which complete keeps the change from a rotation.
func savedChange(from int) string { return fmt.Sprintf("rotation-%d.signed", from+1) }

func errComplete(saved string) error {
	return fmt.Errorf("%s is complete, and nodes may have it: publish that, and then make this change", saved)
}

// complete gives a draft its last signature. Other than a change of keys, the result goes only to the node, so
// nothing is left of it if that refuses. A change is checked and saved first, since its key is then destroyed.
func complete(ctx context.Context, cmd *cobra.Command, c *client.Client, draft *netfile.File, force bool) ([]byte, error) {
	if draft.Proposal == "" {
		return signLast(draft, draftKeyFile)
	}
	if err := checkDraft(ctx, c, draft, force); err != nil {
		return nil, suggestForce(err)
	}
	saved := savedChange(draft.From())
	signed, err := signLast(draft, proposalFile)
	if err != nil {
		return nil, fmt.Errorf("%w, or publish %s if that folder has it", err, saved)
	}
	if err := store.Create(saved, signed, readableByAll); errors.Is(err, os.ErrExist) {
		return nil, errComplete(saved)
	} else if err != nil {
		return nil, err
	}
	cmd.PrintErrf("peersample: saved the change as %s; if it is not published now, publish that file\n", saved)
	return signed, store.Remove(proposalFile)
}

// checkDraft asks a node whether a draft lacks only its last signature.
func checkDraft(ctx context.Context, c *client.Client, draft *netfile.File, force bool) error {
	status, err := inTime(ctx, c.Status)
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
	// A thief's file can halt a node that hears everybody.
	if err := inForce.Approve(draft); err != nil || status.GetServing() || int(status.GetLivePrefixes()) >= draft.Floor() || force {
		return err
	}
	return fmt.Errorf("%w: this node reaches too few prefixes, so it may have missed a file that this change would take back", peersample.ErrFileDoubtful)
}

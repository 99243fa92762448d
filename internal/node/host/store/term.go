package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/node/host/term"
)

// The body of the file "term" is that number.
const (
	termFile   = "term"
	termMagic  = "PSMPLTRM"
	termFormat = 1
	termSize   = 8
	// maxTermFile shows a file that is too long.
	maxTermFile = int64(frameSize + termSize + 1)
)

// Terms returns the book that the last run has left. Call it once, after Recall.
func (sv *Saver) Terms() *term.Book {
	return term.NewBook(sv.lastTerm, func(ctx context.Context, was, is term.Term, apply func() error) error {
		err := sv.confirm(ctx, sv.term, func() (*change, error) { return &change{termParts(was), termParts(is)}, nil }, apply)
		if errors.Is(err, errNotUndone) || errors.Is(err, errUndoUnsynced) {
			return fmt.Errorf("%w: %w", term.ErrUnsure, err)
		}
		return err
	})
}

// loadTerm takes a damaged file to end every taker, since it may have said so.
func (s *Store) loadTerm() (term.Term, error) {
	file, err := s.read(termFile, maxTermFile)
	if err != nil {
		return term.Unknown, s.unread(termFile, err)
	}
	body, _, err := openFrame(termMagic, termFormat, file)
	if err != nil || len(body) != termSize {
		s.log.Warn("the saved term is damaged, so an application that took queries must begin anew", "file", s.path(termFile))
		return term.None, nil
	}
	return term.Term(order.Uint64(body)), nil
}

func termParts(t term.Term) [][]byte {
	return [][]byte{endFrame(order.AppendUint64(startFrame(termMagic, termFormat, termSize), uint64(t)))}
}

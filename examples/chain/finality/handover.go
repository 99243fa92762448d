package finality

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A handover is a new list that over two thirds of the present signers have signed. It travels as
// a block's whole payload, and applies from the height after that block:
//
//	serial (4), number of keys (1), keys (32 each), signatures

// handoverText is what the signers before this list sign, to hand over to it.
func (l list) handoverText() []byte {
	return l.append(append([]byte("chain handover\x00"), l.chain[:]...))
}

// after returns who signs once a block with this payload is final.
func (l list) after(payload cryptobyte.String) list {
	next, by := list{chain: l.chain}, signatures{}
	if next.read(&payload) && by.read(&payload) && payload.Empty() && next.serial == l.serial+1 && l.proven(next.handoverText(), by) {
		return next
	}
	return l
}

// successor returns the list of a handover's file, if it can follow this one.
func (l list) successor(f file) (list, error) {
	if f.serial != l.serial+1 {
		return list{}, fmt.Errorf("by this store, the next handover needs the line \"serial %d\"", l.serial+1)
	}
	return list{l.chain, f.serial, f.keys}, nil
}

// SignHandover returns the line that this signer adds to a handover's file.
func (l *Ledger) SignHandover(text []byte) (string, error) {
	f, err := parseFile(text, "serial", "signature")
	if err != nil {
		return "", err
	}
	s := l.shown.Load()
	next, err := s.list.successor(f)
	if err != nil {
		return "", err
	}
	if s.me < 0 {
		return "", errors.New("only a present signer can sign it, and this store's key is not one")
	}
	return fmt.Sprintf("signature %x", s.list.sign(l.key, next.handoverText())), nil
}

// HandOver takes a handover's file, before the first poll. Until that is final, the validator makes
// its own block of it at each height, and ignores the polls' choice. Liars could keep it out otherwise.
func (l *Ledger) HandOver(text []byte) (pending bool, err error) {
	f, err := parseFile(text, "serial", "signature")
	if err != nil {
		return false, err
	}
	present := l.shown.Load().list
	if f.serial > 0 && (f.serial < present.serial || f.serial == present.serial && slices.Equal(f.keys, present.keys)) {
		return false, nil // it is past, and a restart with the same flags must still work
	}
	next, err := present.successor(f)
	if err != nil {
		return false, err
	}
	if !present.proven(next.handoverText(), f.by) {
		return false, fmt.Errorf("it needs signatures of this very list from %d different signers, and no others", needed(len(present.keys)))
	}
	l.handover, l.handoverSerial = f.by.append(next.append(nil)), next.serial
	return true, nil
}

func (l *Ledger) handsOver(s *stand) bool { return l.handoverSerial == s.list.serial+1 }

package wire

import "errors"

// ErrNotNewer is wrapped by the verdict on a file that the keys in force have signed, and that brings nothing new.
var ErrNotNewer = errors.New("it is not newer")

// ErrNeedsPublishers is wrapped by the verdict on a timer's file that says more than the publishers' files which the node has.
var ErrNeedsPublishers = errors.New("a timer's key can only confirm the floor, and move it by 2% a day")

const (
	// MaxFile bounds a network's signed file, and so what a lying peer can make a node fetch.
	MaxFile = 8 << 10
	// MaxChain bounds the changes of publishers that a node keeps and passes on.
	MaxChain = 256
	// MaxKept bounds all the signed files on a node's disk. Every release can read that many.
	MaxKept = 2*MaxChain - 1
)

package wire

const (
	// MaxFile bounds a network's signed file, and so what a lying peer can make a node fetch.
	MaxFile = 8 << 10
	// MaxChain bounds the changes of publishers that a node keeps and passes on.
	MaxChain = 256
)

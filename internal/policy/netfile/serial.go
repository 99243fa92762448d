package netfile

import "fmt"

const (
	// highestLeap is the highest serial that may be reached from far below. That leaves
	// 16 million for later files, whichever serial any node has.
	highestLeap = MaxSerial - 1<<24
	// Beyond it, publishers go one serial at a time, and a node may have missed mostMissed of their files.
	mostMissed = 1 << 16
)

// checkStep refuses a serial that publishers can't have come to from an earlier file's.
func (f *File) checkStep(earlier *File) error {
	if earlier.Serial >= highestLeap && f.Serial <= earlier.Serial+mostMissed {
		return nil
	}
	return f.CheckLeap()
}

// CheckFollows refuses to publish a file that can't be the next one. Nodes would settle a
// repeated serial by its digest, which is a toss of a coin.
func (f *File) CheckFollows(inForce *File) error {
	switch {
	case f.Network != inForce.Network:
		return f.CheckNetwork(inForce.Network)
	case f.Edition == inForce.Edition:
	case f.Serial <= inForce.Serial && !f.copies(inForce):
		return fmt.Errorf("it has serial %d, and serial %d is in force; give it a higher one", f.Serial, inForce.Serial)
	case f.Serial > inForce.Serial+1:
		return f.CheckLeap()
	}
	return nil
}

// CheckLeap refuses a serial that is too high to leap to.
func (f *File) CheckLeap() error {
	if f.Serial > highestLeap {
		return fmt.Errorf("serial %d would leave too few for later files; keep it under %d", f.Serial, int64(highestLeap))
	}
	return nil
}

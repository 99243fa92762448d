package netfile

import "fmt"

// highestLeap is the highest serial that may be reached by more than one step. That leaves
// 16 million for later files, whichever serial any node has.
const highestLeap = MaxSerial - 1<<24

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

package finality

import (
	"fmt"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Application is given every final block, in order. The zero value takes none.
type Application struct {
	// Executed is the height of the last block that it has applied. It should save that together
	// with a block's effects: then no crash makes it miss a block, or apply one twice.
	Executed uint64
	// Execute applies the next block. The serial is that of the last handover that is final.
	Execute func(b *block.Block, serial uint32) error
}

// execute brings the application up to the last final block, from the disk.
func (l *Ledger) execute() error {
	for final := l.disk.Final().Height; l.app.Execute != nil && l.app.Executed < final; l.app.Executed++ {
		height := l.app.Executed + 1
		b, err := block.Parse(l.disk.FinalBlock(height))
		if err != nil {
			return fmt.Errorf("read the store's final block %d: %w", height, err)
		}
		if err := l.app.Execute(b, l.shown.Load().list.serial); err != nil {
			return err
		}
	}
	return nil
}

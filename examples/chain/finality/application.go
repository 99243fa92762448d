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
	// Execute applies the next block. The serial is that of the last handover up to that block.
	Execute func(b *block.Block, serial uint32) error
}

// execute brings the application up to the last final block, from the disk.
func (l *Ledger) execute() error {
	final, from, signers := l.disk.Final().Height, l.app.Executed, l.shown.Load().list
	if from+1 < final && signers.serial > 0 { // only the blocks say which list came when
		from, signers = min(from, l.genesis.base.Height), l.genesis.first
	}
	for height := from + 1; l.app.Execute != nil && height <= final; height++ {
		b, err := block.Parse(l.disk.FinalBlock(height))
		if err != nil {
			return fmt.Errorf("read the store's final block %d: %w", height, err)
		}
		if height > l.genesis.base.Height {
			signers = signers.after(b.Payload())
		}
		if height <= l.app.Executed {
			continue
		}
		if err := l.app.Execute(b, signers.serial); err != nil {
			return err
		}
		l.app.Executed = height
	}
	return nil
}

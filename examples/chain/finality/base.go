package finality

import (
	"fmt"

	"github.com/tessellate/peersample/examples/chain/block"
)

// A chain that began without certificates names its last such block in the genesis file, as its base.
// Only their hashes vouch for the blocks under it, so they are fetched from the base downward.

func (s *stand) lacksBase() bool { return s.missing.Height > 0 }

// takeMissing saves the block that the validator was missing, if this is it.
func (l *Ledger) takeMissing(s *stand, b *block.Block) error {
	if b.Ref != s.missing {
		return nil
	}
	if err := l.disk.Save(Change{Block: b}); err != nil {
		return err
	}
	return l.descend(s, b.Ref)
}

// descend follows parents on the disk, down to one that is missing. If it comes to the last final
// block instead, all up to the base are final.
func (l *Ledger) descend(s *stand, from block.Ref) error {
	last := l.disk.Final()
	if s.missing = l.firstMissing(from, last.Height); s.missing.Height > last.Height {
		return nil
	}
	if s.missing != last {
		return fmt.Errorf("the store's final block %d is not on the chain of the genesis file's base: correct the base, or start with an empty directory", last.Height)
	}
	s.missing = block.Ref{}
	return l.disk.Save(Change{Final: l.genesis.base.Height})
}

// firstMissing follows a block's forebears for as long as the disk has them whole, but not below a height.
func (l *Ledger) firstMissing(from block.Ref, above uint64) (next block.Ref) {
	for next = from; next.Height > above; {
		b, err := block.Parse(l.disk.Block(next))
		if err != nil || b.Ref != next {
			break
		}
		next = block.Ref{Height: b.Height - 1, ID: b.Parent}
	}
	return next
}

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
	if _, s.missing = l.ancestors(from, last.Height); s.missing.Height > last.Height {
		return nil
	}
	if s.missing != last {
		return fmt.Errorf("the store's final block %d is not on the chain of the genesis file's base: correct the base, or start with an empty directory", last.Height)
	}
	s.missing = block.Ref{}
	if err := l.disk.Save(Change{Final: l.baseHeight}); err != nil {
		return err
	}
	fresh, _ := l.ancestors(block.Ref{Height: l.baseHeight, ID: s.parent}, last.Height)
	for i := range fresh {
		b, err := block.Parse(l.disk.Block(fresh[len(fresh)-1-i]))
		if err != nil {
			return err
		}
		l.onFinal(b, 0)
	}
	return nil
}

// ancestors lists a block and its forebears above a height, for as long as the disk has them whole.
// It also returns the next one.
func (l *Ledger) ancestors(from block.Ref, above uint64) (held []block.Ref, next block.Ref) {
	for next = from; next.Height > above; {
		b, err := block.Parse(l.disk.Block(next))
		if err != nil || b.Ref != next {
			break
		}
		held, next = append(held, next), block.Ref{Height: b.Height - 1, ID: b.Parent}
	}
	return held, next
}

package node

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"reflect"

	"github.com/tessellate/peersample/internal/asmap"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/prefix"
)

// grouping derives the core's rules from the AS map and the floor.
type grouping struct {
	// plain are the rules without a map. Their secret lasts for one run.
	plain prefix.Rules
	// asMap is nil if there is none.
	asMap *asmap.Map
	rules prefix.Rules
}

func newGrouping(plain prefix.Rules, path string, floor int) (grouping, error) {
	var entropy [32]byte
	_, _ = rand.Read(entropy[:]) // documented never to fail
	plain.Secret = keyed.New(mathrand.NewChaCha8(entropy))
	g := grouping{plain: plain, rules: plain}
	m, err := loadASMap(path)
	g.set(m, floor)
	return g, err
}

func loadASMap(path string) (*asmap.Map, error) {
	if path == "" {
		return nil, nil
	}
	return asmap.Load(path)
}

// set reports whether the rules have changed.
func (g *grouping) set(m *asmap.Map, floor int) bool {
	if reflect.DeepEqual(m, g.asMap) && (m == nil || asmap.Buckets(floor) == g.rules.Buckets) {
		return false
	}
	if g.asMap, g.rules = m, g.plain; m != nil {
		g.rules = m.Cap(g.plain, floor)
	}
	return true
}

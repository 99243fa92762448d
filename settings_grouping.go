package peersample

import (
	"cmp"
	"math/rand/v2"
	"reflect"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/report/census"
)

// grouping derives the core's rules and the census's from the AS maps and the floor.
type grouping struct {
	// plain are the rules without a map. Their secret lasts for one run.
	plain prefix.Rules
	// Each map is nil if there is none. The census map only observes.
	asMap, censusMap *asmap.Map
	rules            prefix.Rules
}

func newGrouping(plain prefix.Rules, config *Config, floor int) (g grouping, err error) {
	g.plain = plain
	g.plain.Secret = newSecret()
	g.rules = g.plain
	m, err := loadASMap(config.ASMap)
	if err == nil {
		g.set(m, floor)
		g.censusMap, err = loadASMap(config.CensusASMap)
	}
	return g, err
}

func newSecret() keyed.Hash { return keyed.New(rand.NewChaCha8(driver.NewEntropy())) }

func loadASMap(path string) (*asmap.Map, error) {
	if path == "" {
		return nil, nil
	}
	return asmap.Load(path)
}

func sameMap(a, b *asmap.Map) bool { return reflect.DeepEqual(a, b) }

// set reports whether the rules have changed.
func (g *grouping) set(m *asmap.Map, floor int) bool {
	if sameMap(m, g.asMap) && (m == nil || asmap.Buckets(floor) == g.rules.Buckets) {
		return false
	}
	g.asMap, g.rules = m, g.plain
	if m != nil {
		g.rules = m.Cap(g.plain, floor)
	}
	return true
}

func (g *grouping) lookup() census.Lookup {
	if m := cmp.Or(g.censusMap, g.asMap); m != nil {
		return m.Lookup
	}
	return nil
}

//go:build linux

package world

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestEachPrefixOfALayoutIsOneOfTheDaemons(t *testing.T) {
	for layout, rules := range map[Layout]prefix.Rules{{Public: true, Port: 1}: {}, {Port: 1}: {Private: true, Bits4: loopbackBits}} {
		seen := map[prefix.Key]bool{}
		for number := range allPrefixes {
			first, last := layout.Host(number, 0), layout.Host(number, fakesPerPrefix-1)
			key := rules.Of(first)
			if seen[key] || rules.Of(last) != key || !rules.Admits(last) || prefixOf(last) != number || layout.numberOf(last) != fakesPerPrefix-1 {
				t.Fatalf("prefix %d of %+v has %v and %v", number, layout, first, last)
			}
			seen[key] = true
		}
	}
}

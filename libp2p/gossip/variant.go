package gossip

import (
	"os"
	"strings"
)

// variant reports whether GOSSIP_VARIANT names a rule on trial. See journal/gossip-overload.md.
func variant(name string) bool { return strings.Contains(variants, name) }

var variants = os.Getenv("GOSSIP_VARIANT")

package core

import (
	"os"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

// rival names a design to measure in place of the usual one: "prefer" or "rank".
var rival = os.Getenv("PEERSAMPLE_RIVAL")

const (
	pleaRoom  = 4096
	pleaTime  = 30 * time.Second
	rankTicks = 60
)

// plea is a prefix's latest beggar, who wins the prefix's next draw.
type plea struct {
	host  prefix.Host
	until Instant
}

func (c *Core) notePlea(host prefix.Host) {
	if c.pleas == nil || len(c.pleas) >= pleaRoom {
		c.pleas = map[prefix.Key]plea{}
	}
	c.pleas[c.cfg.Rules.Of(host)] = plea{host, c.now + pleaTime}
}

// preferBeggar puts the beggar of the hosts' prefix first among them.
func (c *Core) preferBeggar(hosts []prefix.Host) {
	key := c.cfg.Rules.Of(hosts[0])
	if p, ok := c.pleas[key]; ok && c.now < p.until && len(hosts) > 1 && !slices.Contains(hosts, p.host) {
		copy(hosts[1:], hosts)
		hosts[0] = p.host
	}
	delete(c.pleas, key)
}

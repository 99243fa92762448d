package core

import "github.com/tessellate/peersample/internal/prefix"

// SetFloors replaces the floors.
func (c *Core) SetFloors(_ Instant, floors Floors) { c.cfg.MinPrefixes = floors.All }

// SetAdvertise replaces the outside address. Zero means that it is learned.
func (c *Core) SetAdvertise(_ Instant, host prefix.Host) { c.cfg.Advertise = host }

// SetServicePort replaces the service port.
func (c *Core) SetServicePort(port uint16) { c.cfg.ServicePort = port }

// SetRules regroups the memory.
func (c *Core) SetRules(_ Instant, rules prefix.Rules) { c.cfg.Rules = rules }

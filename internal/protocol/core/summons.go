package core

import "github.com/tessellate/peersample/internal/protocol/prefix"

func (c *Core) anyHost() prefix.Host { return prefix.Host{} }

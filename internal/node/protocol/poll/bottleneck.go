package poll

import "time"

// Bottleneck is why a node sheds queries or refuses polls.
type Bottleneck string

// The bottlenecks.
const (
	Uplink      Bottleneck = "uplink"
	Application Bottleneck = "application"
	CPU         Bottleneck = "cpu"
	Peers       Bottleneck = "peers"
	Flood       Bottleneck = "flood"
	OpenPolls   Bottleneck = "open_polls"
)

// bottleneckTime is how long a bottleneck is named after it last cost anything.
const bottleneckTime = 10 * time.Second

// strain has until when each bottleneck is named.
type strain struct{ uplink, application, cpu, peers, flood, openPolls time.Duration }

func newStrain(now time.Duration) strain { return strain{now, now, now, now, now, now} }

// shed counts a query that gets no reply, and blames one field of the strain.
func (c *Core) shed(now time.Duration, cause *time.Duration) {
	c.Counters.ShedQueries++
	*cause = now + bottleneckTime
}

// Bottleneck returns what has lately cost queries or polls, or nothing. Of several, it
// returns the one that the operator can do most about.
func (c *Core) Bottleneck(now time.Duration) Bottleneck {
	switch s := &c.strain; {
	case now < s.uplink:
		return Uplink
	case now < s.cpu:
		return CPU
	case now < s.application:
		return Application
	case now < s.peers:
		return Peers
	case now < s.flood:
		return Flood
	case now < s.openPolls:
		return OpenPolls
	}
	return ""
}

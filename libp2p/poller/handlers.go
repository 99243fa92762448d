package poller

import (
	"slices"
	"sync"
)

// handlers has the open pollers of this process, oldest first. A host has one handler
// for each protocol, so the newest of its pollers answers.
var handlers handlerTable

type handlerTable struct {
	mu      sync.Mutex
	pollers []*Poller
}

func (t *handlerTable) enter(p *Poller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pollers = append(t.pollers, p)
	p.host.SetStreamHandler(p.options.Protocol, p.answer)
}

func (t *handlerTable) remove(p *Poller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pollers = slices.DeleteFunc(t.pollers, func(other *Poller) bool { return other == p })
	for _, other := range slices.Backward(t.pollers) {
		if other.host.Mux() == p.host.Mux() && other.options.Protocol == p.options.Protocol {
			p.host.SetStreamHandler(p.options.Protocol, other.answer)
			return
		}
	}
	p.host.RemoveStreamHandler(p.options.Protocol)
}

package learn

import (
	"iter"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// A disk is taken whole if all but a quarter of diskPings hosts answer. With more dead
	// than that, a proof from it would take longer than learning the network afresh.
	diskPings = 64
	// The further hosts of its prefixes matter less, and get fewer pings.
	furtherPings = 16
	// A disk that has failed is audited again after diskRetry. Those who answer are
	// ways in, and so many pings find one even if few of its hosts are left.
	diskRetry = 8 * time.Second
	// A large network's disk has over usualHosts for each prefix.
	usualHosts = 2
)

// disk holds the hosts of an earlier run. It may be old, dead or poisoned, so it is
// hearsay, and is audited as a list is.
type disk struct {
	// firsts has the first host of each prefix, which is the one that answered last, and further the rest.
	firsts, further []prefix.Host
	// shelved has the further hosts of a disk that is set aside, which are then only saved again.
	shelved prefix.List
	// due is the time of the next audit, unless the disk has been taken.
	due   time.Duration
	taken bool
	// setAside says that it is never to be taken.
	setAside bool
	// fresh says that it needs no audit.
	fresh bool
}

// TrustDisk has the saved hosts taken as the memory, since they are no older than a paused node's.
func (l *Learner) TrustDisk() { l.disk.fresh = true }

// SetDiskAside has the saved hosts used only as ways in, since too many are known to be dead.
func (l *Learner) SetDiskAside() {
	d := &l.disk
	// The two lists share one array, which the copy lets go.
	d.setAside, d.shelved, d.firsts, d.further = true, prefix.ListOf(d.further), slices.Clone(d.firsts), nil
}

func newDisk(x *exchange.Exchange, saved []prefix.Host) disk {
	// A disk is a megabyte, and slices that grew would touch five times as many fresh pages.
	hosts, firsts, further := make([]prefix.Host, len(saved)), 0, len(saved)
	prefixes := make(map[prefix.Key]struct{}, len(saved)/usualHosts)
	for _, host := range saved {
		key := x.Rules.Of(host)
		switch _, known := prefixes[key]; {
		case !x.Rules.Admits(host) || !x.Rules.Counts(host):
		case known:
			further--
			hosts[further] = host
		default:
			hosts[firsts], prefixes[key] = host, struct{}{}
			firsts++
		}
	}
	return disk{firsts: hosts[:firsts], further: hosts[further:], due: x.Now()}
}

// Saved returns the hosts of the earlier run, until the node has served, and so has a better memory to save.
func (l *Learner) Saved() (hosts iter.Seq[prefix.Host], count int) {
	if l.hasServed {
		return nil, 0
	}
	return l.disk.hosts, len(l.disk.firsts) + len(l.disk.further) + l.disk.shelved.Len()
}

func (d *disk) hosts(yield func(prefix.Host) bool) {
	for _, part := range [][]prefix.Host{d.firsts, d.further} {
		for _, host := range part {
			if !yield(host) {
				return
			}
		}
	}
	d.shelved.All(yield)
}

// SavedPrefixes returns the number of their prefixes.
func (l *Learner) SavedPrefixes() int {
	if l.hasServed {
		return 0
	}
	return len(l.disk.firsts)
}

// readDisk audits the disk when that is due. It goes on for a while after
// the node serves, or groups that restart together might never meet.
func (l *Learner) readDisk() {
	d := &l.disk
	if l.settled() || d.taken && l.hasServed {
		d.firsts, d.further, d.shelved = nil, nil, prefix.List{}
	}
	if d.taken || len(d.firsts) == 0 || l.x.Now() < d.due || l.self.SparesStrangers(l.need.Prefixes) {
		return
	}
	d.due = l.x.Now() + diskRetry
	if d.setAside || l.memory.Population() >= l.need.Prefixes {
		// A bad disk passes now and then by luck, and would dilute a memory that no longer needs it.
		for _, host := range l.usable(l.pick(d.firsts, diskPings)) {
			l.ping(host, exchange.Once, func(*exchange.Contact) {})
		}
		return
	}
	firsts := l.usable(d.firsts)
	l.audit(firsts, d.checkOf(diskPings, len(firsts)), func(passed bool) {
		if d.taken = d.taken || passed && len(firsts) > 0; d.taken {
			if !d.fresh {
				l.payAhead()
			}
			for i := range l.sectors {
				l.sectors[i].saved = true
			}
			further := l.usable(d.further)
			l.audit(further, d.checkOf(furtherPings, len(further)), func(bool) {})
		}
	})
}

// usable moves the hosts that the node can send to to the front, and returns them.
func (l *Learner) usable(saved []prefix.Host) []prefix.Host {
	count := 0
	for i, host := range saved {
		if l.x.Admits(host) {
			saved[count], saved[i] = host, saved[count]
			count++
		}
	}
	return saved[:count]
}

// checkOf returns the spot check for so many saved hosts.
func (d *disk) checkOf(pings, hosts int) spotCheck {
	if d.fresh {
		return spotCheck{}
	}
	pings = min(pings, hosts)
	return spotCheck{pings: pings, forgiven: pings / 4}
}

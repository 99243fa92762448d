package poll

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// An address that asks in pulses fills the link's queue each time, and the trials fall between them. But
// an honest caller in a small network looks the same, so it may be held only to what the link carries.
// After a high reading the node therefore times its link with a pulse's own replies, and gathers nobody
// else's. An address that is beyond its quota then gets no reply that would lengthen a long queue.

const (
	// Queries beyond their addresses' quotas are a pulse when they outrun pulseRate a second by pulseLead.
	pulseRate, pulseLead = 200, 16
	// One in pulseOdds of its queries begins a trial. Were it the first, a small pulse could use up the trial before each large one.
	pulseOdds = 32
	// FewBytes of its replies go between the pings, which take 0.3 s at 1 Mbit/s. More might leave the pings no room,
	// but a faster link needs manyBytes. So while the link is untimed, a trial that had all its bytes is followed by one of the other size.
	fewBytes, manyBytes = 32_000, 96_000
	// A high reading has pulses watched for pulseMemory, and a timing holds for as long.
	pulseMemory = time.Minute
	// longQueue is what the default timeout leaves after the longest round trip, less a step at each end.
	longQueue = 350 * time.Millisecond
	// The table has 2^pulseBits counts, four for each query that openRate lets in during a period.
	pulseBits = 14
)

// pulses keeps one address from filling the link's queue.
type pulses struct {
	random       *rand.Rand
	watchedUntil time.Duration
	counts       limit.Quotas[uint32]
	lead         limit.Bucket

	// trial is the latest, until it has timed the link, or nil. It gathers the replies to one address, and has so many of the bytes that it wants.
	trial         *trial
	address       address
	bytes, wanted int
	// telling says that they are enough to be timed, if the link is as thin as it was.
	telling bool
	// behind has those that follow its pings.
	behind trial
	// nextTrial is the soonest that another may begin.
	nextTrial time.Duration

	// Until timedUntil the link is known to carry so many replies a second, and room stands for its queue.
	timedUntil time.Duration
	carried    float64
	room       limit.Bucket
	// confirmed says that the timing has followed another. A single one may have met a jump of the delay.
	confirmed bool
}

func newPulses(now time.Duration, random *rand.Rand, hash keyed.Hash) pulses {
	return pulses{
		random: random, watchedUntil: now, nextTrial: now, timedUntil: now, wanted: fewBytes,
		counts: limit.NewQuotas[uint32](pulseBits, hash), lead: limit.NewBucket(now, pulseRate, pulseLead), room: limit.NewBucket(now, openRate, 0),
	}
}

// watch is for a high reading, or a timing.
func (p *pulses) watch(now time.Duration) { p.watchedUntil = now + pulseMemory }

// admits reports whether the queue has room for a reply to an address. If that pulses, it may begin a trial.
func (p *pulses) admits(now time.Duration, from prefix.Host, quota uint32, mayTry bool) bool {
	if now >= p.watchedUntil {
		return true
	}
	address := addressOf(from)
	beyond := !p.counts.Charge(now, address[0], address[1], quota)
	limited := p.confirmed && now < p.timedUntil
	next := p.nextTrial
	if limited && !p.room.HalfFull(now) {
		next += shortRetrial // the rest of this pulse would give it few replies
	}
	if beyond && !p.lead.Take(now) && mayTry && now >= next && p.random.IntN(pulseOdds) == 0 {
		p.begin(now, address)
	}
	return !limited || p.room.Take(now) || !beyond
}

func (p *pulses) begin(now time.Duration, from address) {
	if now >= p.timedUntil && p.bytes >= p.wanted {
		p.wanted = fewBytes + manyBytes - p.wanted
	}
	p.trial, p.address, p.bytes, p.nextTrial = new(trial), from, 0, now+shortRetrial
	p.trial.begin(now)
	p.behind.begin(now)
}

func (p *pulses) gathering() bool { return p.trial != nil && p.trial.gathering }

// gather keeps a reply if the trial wants it.
func (p *pulses) gather(from, to prefix.Host, packet []byte) (kept bool) {
	switch {
	case !p.gathering() || addressOf(to) != p.address:
		return false
	case p.bytes >= p.wanted:
		return p.behind.gather(from, to, packet)
	}
	p.bytes += len(packet)
	return p.trial.gather(from, to, packet)
}

// due returns when the gathered replies must leave, or Never.
func (p *pulses) due() time.Duration {
	if !p.gathering() {
		return Never
	}
	return p.trial.due()
}

// advance sends what is due, and takes the trial's timing.
func (p *pulses) advance(now time.Duration, config *Config) {
	p.counts.Release(now)
	switch t := p.trial; {
	case t == nil:
	case t.gathering && (now >= t.due() || p.bytes >= p.wanted):
		p.telling = float64(len(t.gathered)) >= p.carried*apartTime.Seconds()
		t.sendBurst(now, config)
		p.behind.sendGathered(config)
	case t.carried > 0:
		p.trial, p.carried, p.confirmed, p.timedUntil = nil, t.carried, now < p.timedUntil, now+pulseMemory
		p.room.SetRate(resumeShare*p.carried, 1+int(p.carried*longQueue.Seconds()))
		p.watch(now)
		if !p.confirmed {
			p.nextTrial = now
		}
	case p.telling && burstPassed(t.probes):
		p.timedUntil = min(p.timedUntil, now)
	}
}

// noteStall gives up the trial, whose pings the node's own standing still may have parted.
func (p *pulses) noteStall(config *Config) {
	if p.gathering() {
		p.trial.sendGathered(config)
		p.behind.sendGathered(config)
	}
	p.trial = nil
}

package driver

import (
	"cmp"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// User is a caller whose rounds follow each other, so that a peer can be dealt to it again after a rest.
// The zero value is ready for use with one driver. Nil stands for a caller that has not said who it is.
type User struct {
	// Nameless users have one share of an overloaded node's polls together, since any caller can make new ones.
	Nameless bool
	// Kin, unless it is nil, has the other users of the same caller.
	Kin *core.Kin

	dealt core.Client
	// size is the number of distinct peers in its latest round.
	size int
	// pace and reader are as in BeginStream, while it has a stream.
	pace   int
	reader *missed.Rounds
	// open has its polls that are neither used nor missed yet, oldest first.
	open []*Poll
	// chained says that those polls count on each other for their seats' rest, and so are all missed if any round is.
	// A schedule's may, since they are used in order. That spares it a draw a second for each that is open.
	chained bool
}

// Request asks for a round.
type Request struct {
	// Request has no Client yet.
	core.Request
	User *User
	// Missed is how many of the user's earlier rounds have gone unused, since it last said so.
	Missed int
	// Open is how many the caller may yet drop.
	Open int
	// rationed is the pace to which an overloaded node holds the caller's polls, or zero.
	rationed int
}

// mostMissed is more rounds than any seat has to rest for. It keeps their product with a round's size small.
const mostMissed = 1000

// BeginStream says that a user's rounds are now those of a stream or a schedule. They come at
// so many samples a second, unless a request states less, and the reader reports on them.
func (d *Driver) BeginStream(user *User, pace int, reader *missed.Rounds) {
	d.Do(func(*core.Core, core.Instant) {
		if user.reader != nil { // the last stream has yet to notice its end
			d.miss(user, user.reader.Take())
			d.missOpen(user)
		}
		user.pace, user.reader = pace, reader
	})
}

// EndStream takes a reader's last report. The user may already have the reader of another stream, unless it is nameless.
func (d *Driver) EndStream(user *User, reader *missed.Rounds) {
	d.Do(func(c *core.Core, _ core.Instant) {
		if d.miss(user, reader.Take()); user.reader == reader {
			user.reader = nil // it is part of all that the stream had
		}
		if user.Nameless {
			c.Retire(&user.dealt)
		}
	})
}

// miss says that so many of a user's rounds have gone unused. They no longer count as rest for the
// peers of its other rounds. No peer comes again sooner for it, so none gains by causing a miss.
func (d *Driver) miss(user *User, rounds int) {
	if user != nil && rounds > 0 {
		d.core.Discount(&user.dealt, min(rounds, mostMissed)*user.size)
		d.missOpen(user)
	}
}

// missOpen gives up a user's open polls, if they are chained.
func (d *Driver) missOpen(user *User) {
	if !user.chained {
		return
	}
	for _, p := range user.open {
		d.core.Discount(&user.dealt, len(p.poll.Ballots))
	}
	user.open = nil
}

// Missed reports whether a poll of a schedule has been given up, and its outcome must not be used.
func (p *Poll) Missed() bool {
	d, u := p.driver, p.user
	d.mu.Lock()
	defer d.mu.Unlock()
	if u.reader != nil {
		d.miss(u, u.reader.Take())
	}
	return !slices.Contains(u.open, p)
}

// settle notes whether one of the user's polls has been used, unless that is known. The caller holds mu.
func (u *User) settle(p *Poll, used bool) {
	if u == nil {
		return
	}
	i := slices.Index(u.open, p)
	if i < 0 {
		return
	}
	if u.open = slices.Delete(u.open, i, i+1); !used {
		p.driver.core.Discount(&u.dealt, len(p.poll.Ballots))
		p.driver.missOpen(u)
	}
}

// missStalePolls settles those whose callers, after a pause, have yet to wake and drop them. As open ones they would cost draws.
func (u *User) missStalePolls(now core.Instant) {
	for u != nil && len(u.open) > 0 && now > u.open[0].staleAt {
		u.settle(u.open[0], false)
	}
}

// complete adds to a request what is known of its user.
func (d *Driver) complete(request *Request) {
	u := request.User
	// Single calls can't tell which of theirs the node has open, and so count them too.
	open := max(min(request.Open, mostMissed), len(u.open))
	if u.reader != nil {
		d.miss(u, u.reader.Take())
		if open, u.chained = 0, request.Open == 0; !u.chained {
			open = min(request.Open, mostMissed) + len(u.open)
		}
		request.Pace = min(cmp.Or(request.Pace, u.pace), u.pace)
	}
	request.Client, u.dealt.Kin, u.dealt.Open = &u.dealt, u.Kin, min(open, mostMissed)
}

// deal returns a round that is good until the next. The caller holds mu.
func (d *Driver) deal(now core.Instant, request Request) (core.Round, error) {
	if request.User != nil {
		d.complete(&request)
	}
	if request.rationed > 0 && request.rationed < cmp.Or(request.Pace, core.UsualPace) {
		request.Pace = request.rationed
	}
	round, err := d.core.Sample(now, request.Request, d.dealt)
	if err != nil {
		return round, err
	}
	if d.dealt = round.Peers; request.User != nil {
		request.User.size = round.Distinct
	} else {
		d.unnamedSamples += uint64(round.Distinct)
	}
	return round, nil
}

// UnnamedSamples counts the distinct peers of the rounds that had no User. Only functions that Do runs may call it.
func (d *Driver) UnnamedSamples() uint64 { return d.unnamedSamples }

package poll

// Tally finds the reply that most places of a round have. The zero value is ready for use.
type Tally struct {
	// Leader has so many Votes, and no other reply has more.
	Leader []byte
	Votes  int

	counts map[string]int
}

// Add counts a reply in so many places.
func (t *Tally) Add(reply []byte, places int) {
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	votes := t.counts[string(reply)] + places
	if t.counts[string(reply)] = votes; votes > t.Votes {
		t.Leader, t.Votes = reply, votes
	}
}

// places returns how often the round has the ballot's peer. A large round repeats its peers in order.
func (b *Ballot) places() int {
	distinct := len(b.poll.Ballots)
	return (b.poll.request.Places - b.position + distinct - 1) / distinct
}

// count adds a ballot that has just been settled to its poll's tally.
func (p *Poll) count(b *Ballot) {
	p.counted += b.places()
	if p.request.Quorum > 0 && b.Err == nil {
		p.tally.Add(b.Reply, b.places())
	}
}

// decidable reports whether the quorum is reached or out of reach.
// A quorum is over half of the round, so no later vote can change the outcome, and a peer gains nothing by being quick.
func (p *Poll) decidable() bool {
	quorum, awaited := p.request.Quorum, p.request.Places-p.counted
	return quorum > 0 && (p.tally.Votes >= quorum || p.tally.Votes+awaited < quorum)
}

package snowman

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// forksAmong returns how many joiners that hold a finalise it, while polls call b final.
func forksAmong(joiners, polls int, newPolls func() func(number int) []Vote) (forks int) {
	for range joiners {
		s, j, poll := New(branch(a)), new(Joiner), newPolls()
		for number := range polls {
			j.Record(s, poll(number), required, time.Unix(0, 0))
		}
		if s.Final() > 0 {
			forks++
		}
	}
	return forks
}

// A seat gives about four samples, some 20 polls apart, so 80 polls are far from 1,600 draws.
func TestJoinersTakeARestOfOverFifteenPercentForLiars(t *testing.T) {
	skipIfShort(t)
	const rest, deals = 0.155, 4
	random := rand.New(rand.NewPCG(1, 0))
	forks := forksAmong(110, 2*longPolls, func() func(int) []Vote {
		var ofRest [heardPolls][PollSize]bool
		return func(number int) []Vote {
			poll, seats := votes(PollSize, a), &ofRest[number%heardPolls]
			for i := range poll {
				if turn := number / heardPolls; turn == 0 || turn%deals == i%deals {
					seats[i] = random.Float64() < rest
				}
				if seats[i] {
					poll[i].Branch, poll[i].Final = branch(b), 1
				}
			}
			return poll
		}
	})
	knownbug.Shows(t, "returners-chance-fork", forks > 0, "%d of 110 joiners have finalised a rival of a final block", forks)
}

func TestFewerLiarsThanTheRestEndAJoinersDispute(t *testing.T) {
	skipIfShort(t)
	const rest, liars = 0.17, 0.1
	random := rand.New(rand.NewPCG(1, 0))
	forks := forksAmong(97, 2*longPolls, func() func(int) []Vote {
		return func(int) []Vote {
			poll := votes(PollSize, a)
			for i := range poll {
				switch lot := random.Float64(); {
				case lot < rest:
					poll[i].Branch, poll[i].Final = branch(b), 1
				case lot < rest+liars:
					poll[i].Final = 1
				}
			}
			return poll
		}
	})
	knownbug.Shows(t, "liars-end-dispute", forks > 0, "%d of 97 joiners have finalised a rival of a final block", forks)
}

func TestOneValidatorsBlockLaunchesACrowdWithoutTheWord(t *testing.T) {
	s := New(branch())
	j := NewJoiner(s)
	for number := range 2 * longPolls {
		poll := votes(1, a)
		if tip, _ := s.Tip(); tip > 0 { // the others have done as this one
			poll = votes(PollSize, a)
		} else {
			poll = append(poll, votes(PollSize)[1:]...)
		}
		for i := range poll {
			poll[i].Peer = peerOf((number*PollSize + i) % 100)
		}
		if wantsOnly(j.Record(s, poll, crowd, time.Unix(0, 0)), a) {
			s.Offer(a)
		}
	}
	knownbug.Shows(t, "launch-without-word", s.Final() > 0, "a joiner without the word has finalised a first block that nobody called final")
}

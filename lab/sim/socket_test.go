package sim

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestEachQueueOfASocketFillsByItself(t *testing.T) {
	awaited, stranger := prefix.V4(1, 1), prefix.V4(2, 1)
	s := socket{lines: map[prefix.Host]int{awaited: 0}}
	admitted := func(from prefix.Host, kind wire.Kind) (count int) {
		packet := wire.NewNetwork(networkName).AppendMarshal(nil, &wire.Packet{Kind: kind})
		for range 2 * socketPackets {
			if s.admit(from, packet) != nil {
				count++
			}
		}
		return count
	}
	if pushes, challenges := admitted(stranger, wire.Push), admitted(stranger, wire.Challenge); pushes != socketPackets || challenges != 0 || !s.overflowed {
		t.Errorf("one queue took %d pushes and %d challenges", pushes, challenges)
	}
	s.separated = true
	if pulls, challenges, replies := admitted(stranger, wire.Pull), admitted(stranger, wire.Challenge), admitted(awaited, wire.Cookie); pulls != 0 || challenges != socketPackets || replies != socketPackets {
		t.Errorf("three queues took %d pulls, %d challenges and %d replies more", pulls, challenges, replies)
	}
}

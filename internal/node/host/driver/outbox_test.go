package driver

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/tessellate/peersample/internal/node/host/udp"
)

func TestAnOutboxKeepsEachPacketWholeAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 7))
	var from, to outbox
	var queued, want [][]byte
	for range 200 {
		for range []int{1, 20, 600}[random.IntN(3)] {
			data := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1200))
			from.add(udp.Packet{Data: data})
			queued = append(queued, data)
		}
		if random.IntN(2) == 0 {
			from.moveTo(&to)
			want, queued = append(want, queued...), nil
		}
		sent := min(random.IntN(2*len(want)+1), len(want))
		for i, data := range want {
			if len(to.packets) != len(want) || !bytes.Equal(to.packets[i].Data, data) {
				t.Fatalf("packet %d of %d has changed", i, len(want))
			}
		}
		to.drop(sent)
		want = want[sent:]
	}
}

func TestABurstOfQueriesTakesAboutItsSizeUntilItIsSent(t *testing.T) {
	const packets, size = 8192, 1100
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var polls, loop outbox
	before, query := live(), udp.Packet{Data: make([]byte, size)}
	for range packets {
		polls.add(query)
	}
	loop.add(query)
	if polls.moveTo(&loop); live()-before > packets*size*3/2 {
		t.Errorf("%d bytes take %d", packets*size, live()-before)
	}
	if loop.drop(len(loop.packets)); live()-before > packets*size/4 {
		t.Errorf("%d bytes stay", live()-before)
	}
	runtime.KeepAlive([]*outbox{&polls, &loop})
}

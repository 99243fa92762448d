package peersampletest

import (
	"context"
	"testing"
	"time"
	"fmt"

	"github.com/tessellate/peersample"
)

func TestTry(t *testing.T) {
	for _, nodes := range []int{24,24,24,200} { t.Run(fmt.Sprint(nodes), func(t *testing.T) {
	var polls, refused, votes, bad int
	h := Run(t, Network{Scenario: "testdata/split.toml", Nodes: nodes,
		Lie: func(*Node, []byte) []byte { return []byte("lie") },
		Rule: func(ctx context.Context, n *Node) {
			var s peersample.PollSchedule
			s.Count = 20
			for e := range n.Polls(ctx, s) {
				n.SetReply(ctx, []byte("x"), time.Hour)
				if e.Refusal != nil { refused++ } else { polls++ }
				for _, v := range e.Votes { if v.Err == nil { votes++ }; if string(v.Reply)=="lie" {bad++} }
			}
		}})
	t.Log(h, polls, refused, votes, bad)
	})}
}

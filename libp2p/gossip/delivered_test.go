package gossip

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/encoding/protodelim"
)

// sieve is a host that rejects junk, and a caller that sends it whatever the test says.
type sieve struct {
	topic             *pubsub.Topic
	checks, requested atomic.Int64
	send              func(*pb.RPC)
}

func withSieve(t *testing.T, options Options, more []pubsub.Option, test func(*testing.T, *sieve)) {
	inBubble(t, func(t *testing.T) {
		s, internet := &sieve{}, newInternet(t)
		h, caller := newHost(t, internet, 0, 0), newAttacker(t, newHost(t, internet, 1, 0), true)
		valid := func(_ context.Context, _ peer.ID, m *pubsub.Message) bool {
			s.checks.Add(1)
			return string(m.Data) != "junk"
		}
		ps, err := New(t.Context(), h, make(script), options, append(more, pubsub.WithDefaultValidator(valid), pubsub.WithLogger(quiet), pubsub.WithEventTracer(s))...)
		must(t, err)
		s.topic, _ = subscribe(t, ps, topic)
		must(t, caller.Connect(t.Context(), *host.InfoFromHost(h)))
		stream, err := caller.NewStream(t.Context(), h.ID(), pubsub.GossipSubID_v11)
		must(t, err)
		s.send = func(rpc *pb.RPC) {
			_, err := protodelim.MarshalTo(stream, rpc)
			must(t, err)
			time.Sleep(time.Second)
		}
		s.send(&pb.RPC{Subscriptions: []*pb.RPC_SubOpts{{Subscribe: new(true), Topicid: new(topic)}}})
		test(t, s)
	})
}

func (s *sieve) Trace(event *pb.TraceEvent) {
	s.requested.Add(int64(len(event.GetSendRPC().GetMeta().GetControl().GetIwant())))
}

// takes reports whether a message gets as far as the validator.
func (s *sieve) takes(data string, seqno []byte) bool {
	before := s.checks.Load()
	s.send(&pb.RPC{Publish: []*pb.Message{{Topic: new(topic), Data: []byte(data), Seqno: seqno}}})
	return s.checks.Load() > before
}

func (s *sieve) asksFor(id string) bool {
	before := s.requested.Load()
	s.send(&pb.RPC{Control: &pb.ControlMessage{Ihave: []*pb.ControlIHave{{TopicID: new(topic), MessageIDs: []string{id}}}}})
	return s.requested.Load() > before
}

var byData = []pubsub.Option{pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(func(m *pb.Message) string { return string(m.GetData()) })}

func TestABlockIsRememberedForAsLongAsAskedAndJunkIsNot(t *testing.T) {
	for remember, minutes := range map[time.Duration]int{0: 20, 5 * time.Minute: 5} {
		withSieve(t, Options{Remember: remember}, byData, func(t *testing.T, s *sieve) {
			must(t, s.topic.Publish(t.Context(), []byte("own")))
			s.send(&pb.RPC{Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{MessageIDs: []string{"own"}}}}})
			if !s.takes("block", nil) || !s.takes("junk", nil) {
				t.Fatal("new messages are not checked")
			}
			time.Sleep(5 * time.Second) // and each turn takes a minute, with its four RPCs
			for minute := 1; minute <= minutes; minute++ {
				time.Sleep(56 * time.Second)
				asks, block, own := s.asksFor("block"), s.takes("block", nil), s.takes("own", nil)
				if over := minute == minutes; asks != over || block != over || own != over {
					t.Fatalf("after %d minutes of %d: asks for the block %t, takes it %t, takes its own %t", minute, minutes, asks, block, own)
				}
				if junk := s.takes("junk", nil); minute == 3 && !junk {
					t.Fatal("junk is kept for longer than by plain gossipsub")
				}
			}
		})
	}
}

func TestABlockIsKnownByTheApplicationsIDWhateverElseACopyHas(t *testing.T) {
	byName := func(m *pb.Message) string { return string(m.GetData()[:1]) }
	for name, c := range map[string]struct {
		options []pubsub.Option
		topic   []pubsub.TopicOpt
	}{
		"signed":      {options: []pubsub.Option{pubsub.WithMessageIdFn(byName)}},
		"unsigned":    {options: []pubsub.Option{pubsub.WithMessageIdFn(byName), pubsub.WithNoAuthor()}},
		"for a topic": {topic: []pubsub.TopicOpt{pubsub.WithTopicMessageIdFn(byName)}},
	} {
		inBubble(t, func(t *testing.T) {
			internet := newInternet(t)
			first, second, third := newHost(t, internet, 0, 0), newHost(t, internet, 1, 0), newHost(t, internet, 2, 0)
			var topics []*pubsub.Topic
			var got [3]atomic.Int64
			for i, h := range [][]host.Host{{first, third}, {second, first, third}, {third}} {
				valid := func(_ context.Context, _ peer.ID, m *pubsub.Message) bool { return string(m.Data) != "b, early" }
				joined, err := joinOurs(t, h[0], h[1:], append(c.options, pubsub.WithDefaultValidator(valid))...).Join(topic, c.topic...)
				must(t, err)
				_, err = joined.Subscribe(pubsub.WithMessageFilter(func(*pubsub.Message) bool { return got[i].Add(1) < 0 }))
				must(t, err)
				topics = append(topics, joined)
			}
			settle()
			must(t, topics[0].Publish(t.Context(), []byte("a")))
			if topics[0].Publish(t.Context(), []byte("b, early")) == nil {
				t.Fatal("the validator took it")
			}
			for minutes := 4; minutes < 20; minutes += 4 {
				time.Sleep(4 * time.Minute)
				must(t, topics[1].Publish(t.Context(), []byte{'a', byte(minutes)}))
			}
			must(t, topics[1].Publish(t.Context(), []byte("b")))
			if settle(); got[0].Load() != 2 || got[2].Load() != 2 {
				t.Errorf("%s: of two blocks their first author got %d, and another host %d", name, got[0].Load(), got[2].Load())
			}
		})
	}
}

func TestJunkCannotHaveALongID(t *testing.T) {
	withSieve(t, Options{}, []pubsub.Option{pubsub.WithMessageSignaturePolicy(pubsub.LaxNoSign)}, func(t *testing.T, s *sieve) {
		if usual, long := s.takes("junk", make([]byte, 8)), s.takes("junk", make([]byte, maxID+1)); !usual || long {
			t.Errorf("takes the usual number: %t; a long one: %t", usual, long)
		}
	})
}

func TestTheTableOfDeliveredMessagesIsBoundedAndKeepsTheNewest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const noted = 2*maxNotes + 1
		d := newDelivered(DefaultRemember)
		for i := range uint64(noted) {
			d.note(i)
		}
		if time.Sleep(lateTime); len(d.newer)+len(d.older) > 2*maxNotes || !d.isLate(noted-1) || !d.isLate(noted-maxNotes) {
			t.Errorf("it has %d and %d", len(d.newer), len(d.older))
		}
	})
}

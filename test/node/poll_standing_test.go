package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestANodeWithoutAnApplicationSaysSoAndDeclinesAtOnce(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		idle, voters := nodes[0], nodes[1:]
		idle.SetVotes(true)
		harness.ReplyWithAddresses(t, voters)
		harness.Await(t, 15*time.Second, "it is on standby", func() bool { return idle.Status().Polling.Standby })
		harness.WantText(t, idle.Status().Advice, "no application answers polls here")
		harness.VoteOf(t, voters[0].Node, idle.Addr) // it may rest through the first query
		if vote := harness.VoteOf(t, voters[0].Node, idle.Addr); !errors.Is(vote.Err, peersample.ErrDeclined) {
			t.Errorf("its vote is missing with %v", vote.Err)
		}
		time.Sleep(30 * time.Second)
		harness.During(10*time.Second, func() { wantAddresses(t, harness.PollOnce(t, voters[0].Node)) })
	})
}

func TestAnExpiredReplyKeepsNobodyOutOfANetworkThatDoesNotVote(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		harness.SetReply(t, nodes[0].Node, "only once", time.Second)
		time.Sleep(time.Minute)
		if !harness.Returns(nodes[1:], nodes[0].ID()) {
			t.Errorf("it is not sampled: %+v", nodes[0].Status().Polling)
		}
	})
}

func TestVotersWhoseFileLacksVotesStillVoteAndAreToldToAddIt(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		harness.ReplyWithAddresses(t, nodes)
		wantAddresses(t, harness.PollOnce(t, nodes[0].Node))
		harness.WantText(t, nodes[0].Status().Advice, "lacks votes = true")
		nodes[0].SetVotes(true)
		if s := nodes[0].Status(); !s.Polling.NetworkVotes || strings.Contains(s.Advice, "votes = true") {
			t.Errorf("with the line it says %+v: %s", s.Polling, s.Advice)
		}
	})
}

func TestOnlyTheLocalFileSaysWhetherTheNetworkVotes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		for i, votes := range []bool{false, true} {
			alice := harness.NewPublisher(t, 1)
			n := m.Start(harness.Address(i), peersample.Config{NetworkFile: fmt.Appendf(alice.File(1, 10, 1), "votes = %t\n", votes)})
			published := alice.Sign(t, fmt.Appendf(alice.File(2, 10, 1), "votes = %t\n", !votes))
			harness.WantNoError(t, n.Publish(published, peersample.PublishOptions{Force: true}))
			if s := n.Status(); s.NetworkFile.Serial != 2 || s.Polling.NetworkVotes != votes || s.Polling.Standby != votes {
				t.Errorf("with votes = %t it has serial %d and says %+v", votes, s.NetworkFile.Serial, s.Polling)
			}
		}
	})
}

func TestTheAdviceNamesTheWithdrawnThatHaltANetwork(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		for _, n := range nodes[6:] {
			n.SetServing(false, 0)
		}
		time.Sleep(time.Minute)
		harness.WantText(t, nodes[0].Status().Advice, "set to not serving hold the network under its floor")
		for _, n := range nodes[6:] {
			n.SetStandby(true, 0)
			n.SetServing(true, 0)
		}
		for _, n := range nodes {
			harness.WaitReady(t, n.Node, time.Minute)
		}
		harness.WantText(t, nodes[11].Status().Advice, "set to standby")
	})
}

func TestANodeThatLeavesCostsNobodyAVote(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		harness.ReplyWithAddresses(t, nodes)
		go func() {
			if err := errors.Join(nodes[11].Leave(t.Context()), nodes[11].Close()); err != nil {
				t.Error(err)
			}
		}()
		harness.During(peersample.LeaveTime+10*time.Second, func() { wantAddresses(t, harness.PollOnce(t, nodes[0].Node)) })
		if _, err := nodes[11].Sample(1); !errors.Is(err, peersample.ErrClosed) {
			t.Errorf("it has not left: %v", err)
		}
	})
}

func TestTheAdviceSaysWhenTheFloorNeedsPeersOnStandby(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(12)
		for _, n := range nodes[6:] {
			n.SetStandby(true, 0)
		}
		time.Sleep(time.Minute)
		harness.WantText(t, nodes[0].Status().Advice, "more than the floor can spare")
	})
}

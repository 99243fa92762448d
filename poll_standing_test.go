package peersample

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestANodeWithoutAnApplicationSaysSoAndDeclinesAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		idle, voters := nodes[0], nodes[1:]
		idle.SetVotes(true)
		replyWithAddresses(t, voters)
		await(t, 15*time.Second, "it is on standby", func() bool { return idle.Status().Polling.Standby })
		wantText(t, idle.Status().Advice, "no application answers polls here")
		voteOf(t, voters[0].Node, idle.addr) // it may rest through the first query
		if vote := voteOf(t, voters[0].Node, idle.addr); !errors.Is(vote.Err, ErrDeclined) {
			t.Errorf("its vote is missing with %v", vote.Err)
		}
		time.Sleep(30 * time.Second)
		during(10*time.Second, func() { wantAddresses(t, pollOnce(t, voters[0].Node)) })
	})
}

func TestAnExpiredReplyKeepsNobodyOutOfANetworkThatDoesNotVote(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		setReply(t, nodes[0].Node, "only once", time.Second)
		time.Sleep(time.Minute)
		if !returns(nodes[1:], nodes[0].ID()) {
			t.Errorf("it is not sampled: %+v", nodes[0].Status().Polling)
		}
	})
}

func TestVotersWhoseFileLacksVotesStillVoteAndAreToldToAddIt(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		replyWithAddresses(t, nodes)
		wantAddresses(t, pollOnce(t, nodes[0].Node))
		wantText(t, nodes[0].Status().Advice, "lacks votes = true")
		nodes[0].SetVotes(true)
		if s := nodes[0].Status(); !s.Polling.NetworkVotes || strings.Contains(s.Advice, "votes = true") {
			t.Errorf("with the line it says %+v: %s", s.Polling, s.Advice)
		}
	})
}

func TestOnlyTheLocalFileSaysWhetherTheNetworkVotes(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		for i, votes := range []bool{false, true} {
			alice := newPublisher(t, 1)
			n := m.start(testAddress(i), Config{NetworkFile: fmt.Appendf(alice.file(1, 10, 1), "votes = %t\n", votes)})
			published := alice.sign(t, fmt.Appendf(alice.file(2, 10, 1), "votes = %t\n", !votes))
			wantNoError(t, n.Publish(published, PublishOptions{Force: true}))
			if s := n.Status(); s.NetworkFile.Serial != 2 || s.Polling.NetworkVotes != votes || s.Polling.Standby != votes {
				t.Errorf("with votes = %t it has serial %d and says %+v", votes, s.NetworkFile.Serial, s.Polling)
			}
		}
	})
}

func TestTheAdviceNamesTheWithdrawnThatHaltANetwork(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		for _, n := range nodes[6:] {
			n.SetServing(false, 0)
		}
		time.Sleep(time.Minute)
		wantText(t, nodes[0].Status().Advice, "set to not serving hold the network under its floor")
		for _, n := range nodes[6:] {
			n.SetStandby(true, 0)
			n.SetServing(true, 0)
		}
		for _, n := range nodes {
			waitReady(t, n.Node, time.Minute)
		}
		wantText(t, nodes[11].Status().Advice, "set to standby")
	})
}

func TestANodeThatLeavesCostsNobodyAVote(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		replyWithAddresses(t, nodes)
		go func() {
			if err := errors.Join(nodes[11].Leave(t.Context()), nodes[11].Close()); err != nil {
				t.Error(err)
			}
		}()
		during(LeaveTime+10*time.Second, func() { wantAddresses(t, pollOnce(t, nodes[0].Node)) })
		if _, err := nodes[11].Sample(1); !errors.Is(err, ErrClosed) {
			t.Errorf("it has not left: %v", err)
		}
	})
}

func TestTheAdviceSaysWhenTheFloorNeedsPeersOnStandby(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(12)
		for _, n := range nodes[6:] {
			n.SetStandby(true, 0)
		}
		time.Sleep(time.Minute)
		wantText(t, nodes[0].Status().Advice, "more than the floor can spare")
	})
}

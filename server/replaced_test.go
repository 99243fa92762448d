package server

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

// restarting is a daemon with a state directory.
type restarting struct {
	*rig
	network *harness.Network
	node    *peersample.Node
	dir     string
}

func startRestarting(t *testing.T) *restarting {
	d := &restarting{network: harness.NewNetwork(t), dir: t.TempDir()}
	d.start(t, socketPath(t))
	return d
}

func (d *restarting) start(t *testing.T, path string) {
	config := harness.Member()
	config.StateDir = d.dir
	d.node = d.network.Start(harness.Address(0), config).Node
	d.rig = newRigAt(t, path, func(s *service) { s.node = d.node })
}

func (d *restarting) restart(t *testing.T) {
	d.stop()
	check(t, d.node.Close())
	d.start(t, d.path)
}

// A history has r for a reply, e for one that the daemon's own program sets, c for a successor's clear, and - for a restart.
func TestOnlyAReplyEndsAnAnswererWhateverRestartsFollow(t *testing.T) {
	for _, before := range []string{"", "r", "r-", "cr-"} {
		for meanwhile, want := range map[string]error{
			"-": errTookOnce, "--": errTookOnce, "c-c-": errTookOnce,
			"r-": peersample.ErrReplyStands, "e-": peersample.ErrReplyStands, "-r-": peersample.ErrReplyStands, "rc-": peersample.ErrReplyStands, "r-c-": peersample.ErrReplyStands,
		} {
			bubble.Run(t, before+","+meanwhile, func(t *testing.T) {
				d := startRestarting(t)
				play := func(history string) {
					for _, step := range history {
						switch step {
						case 'r':
							check(t, d.client.SetReply(t.Context(), nil, time.Hour))
						case 'e':
							check(t, d.node.SetReply(t.Context(), nil, time.Hour))
						case 'c':
							check(t, d.client.ClearReply(t.Context()))
						default:
							d.restart(t)
						}
					}
				}
				play(before)
				err := peersample.AnswerQueries(t.Context(), overtaken{newClient(t, "unix:"+d.path), func() { play(meanwhile) }}, nil)
				if !errors.Is(err, want) {
					t.Errorf("its next take gives: %v", err)
				}
			})
		}
	}
}

func TestANewClientCarriesOnFromAnAnswererThatHasLostItsDaemon(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		bubble.Run(t, fmt.Sprint(replaced), func(t *testing.T) {
			d := startRestarting(t)
			try := func(c *client.Client) error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				return peersample.AnswerQueries(ctx, c, nil)
			}
			fresh := func() *client.Client { return newClient(t, "unix:"+d.path) }
			time.AfterFunc(time.Second, d.stop)
			first := fresh()
			for _, c := range []*client.Client{first, fresh(), fresh()} {
				if err := try(c); errors.Is(err, context.DeadlineExceeded) {
					t.Fatal(err)
				}
			}
			want := context.DeadlineExceeded
			if d.restart(t); replaced {
				check(t, d.client.SetReply(t.Context(), nil, time.Hour))
				want = peersample.ErrReplyStands
			}
			if err := try(fresh()); !errors.Is(err, want) {
				t.Errorf("the next try gives %v", err)
			}
			if err := try(first); !errors.Is(err, want) {
				t.Errorf("the first client, whose term another has used, gives %v", err)
			}
			if err := try(fresh()); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a call that is made after all were told gives %v", err)
			}
		})
	}
}

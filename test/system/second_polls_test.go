//go:build linux

package system

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

func TestSecondNodeAgreesWithTheVectorsOfPolls(t *testing.T) {
	if out, err := python(t, "-m", "unittest", "test_poll_vectors").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestSecondNodeVotesAmongDaemons(t *testing.T) {
	slow(t)
	cmd := python(t, "node.py", "--network", "rig", "--vote", hex.EncodeToString([]byte("green")))
	l := newLoopback(t, rig.Current(t))
	for _, d := range l.nodes {
		request := fmt.Sprintf(`{"reply":%q,"expiresIn":"3600s"}`, base64.StdEncoding.EncodeToString([]byte(d.Name)))
		rig.Must(t, d.Change("SetReply", request))
	}
	second := l.address(100)
	log, err := os.Create(filepath.Join(t.TempDir(), "events"))
	rig.Must(t, err)
	defer log.Close()
	cmd.Args = append(cmd.Args, "--listen", second, "--seed", l.address(0))
	cmd.Stdout, cmd.Stderr = log, log
	l.host.Start(cmd)
	deadline := time.Now().Add(rig.Exposure)

	votes := 0
	rig.Await(t, deadline, func() error {
		var result struct {
			Votes []struct {
				Peer  struct{ Address string }
				Reply []byte
			}
		}
		err := l.nodes[0].Call("Poll", `{"count":20}`, &result)
		for _, vote := range result.Votes {
			if vote.Peer.Address == second && string(vote.Reply) == "green" {
				votes++
				break
			}
		}
		if votes >= 2 {
			return nil
		}
		return fmt.Errorf("the second node has not voted: %+v, error %w", result, err)
	})
	rig.Await(t, deadline, func() error {
		readEvents(t, log.Name()) // it fails on a fault
		events, err := os.ReadFile(log.Name())
		rig.Must(t, err)
		if !strings.Contains(string(events), `"asked": "KEPT_QUERY"`) || !strings.Contains(string(events), `"by": "tag"`) {
			return errors.New("the second node has not been asked under a kept key")
		}
		name := l.nodes[0].Name
		for _, kind := range []string{"TICKET_QUERY", "KEPT_QUERY"} {
			if want := fmt.Sprintf(`"peer": %q, "vote": "%x", "by": %q`, name, name, kind); !strings.Contains(string(events), want) {
				return fmt.Errorf("the second node has not read %s", want)
			}
		}
		return nil
	})
}

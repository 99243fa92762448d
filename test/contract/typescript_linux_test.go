package contract

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/server"
	"github.com/tessellate/peersample/test/harness"
)

var compiled = flag.String("typescript", "", "the `folder` with the compiled tests of the TypeScript client")

func TestTheTypeScriptClientKeepsTheContract(t *testing.T) {
	if *compiled == "" {
		t.Skip("typescript/check.sh runs it")
	}
	d := start(t)
	t.Run("answers", func(t *testing.T) {
		w := typeScript{"unix:" + d.socket}
		d.checkRound(t, w)
		d.checkVotes(t, w)
		checkErrors(t, w)
	})
	t.Run("streams", d.runLiveTests)
}

// runLiveTests gives typescript/test/live.ts a peer that votes with the true time, and a second daemon.
func (d daemon) runLiveTests(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	teller, other := d.nodes[3], d.nodes[4]
	go func() {
		_ = peersample.AnswerQueries(ctx, teller, func(q peersample.Query) ([]byte, bool) { // until the test ends
			if string(q.Data) == "time" {
				return strconv.AppendInt(nil, time.Now().UnixMilli(), 10), true
			}
			return []byte("blue"), true
		})
	}()
	api, err := server.Start(other, server.Config{API: "unix:" + d.socket + "2", Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	defer api.Close()
	harness.Await(t, time.Minute, "the second daemon has verified all", func() bool {
		_, err := other.SampleRound(peersample.Request{Count: peers, MinDistinct: peers})
		return err == nil
	})
	out, err := exec.CommandContext(ctx, "node", filepath.Join(*compiled, "live.js"), "unix:"+d.socket, "unix:"+d.socket+"2").CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}

// typeScript makes each call through the npm package, in a process of its own.
type typeScript struct{ address string }

func (w typeScript) SampleRound(request peersample.Request) (peersample.Round, error) {
	reply := new(pb.SampleResponse)
	if err := w.call(context.Background(), "sample", peersample.PollRequest{Request: request}, reply); err != nil {
		return peersample.Round{}, err
	}
	return apiconv.DecodeRound(reply)
}

func (w typeScript) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	reply := new(pb.PollResponse)
	if err := w.call(ctx, "poll", request, reply); err != nil {
		return peersample.PollResult{}, err
	}
	result, err := apiconv.DecodePollResult(reply)
	result.Quorum = request.Quorum
	if agreed, _ := result.Agreed(); !bytes.Equal(agreed, reply.GetAgreed()) {
		err = fmt.Errorf("the votes agree on %q, and the client says %q", agreed, reply.GetAgreed())
	}
	return result, err
}

// call decodes what the package returns as the API's JSON, whose names it shares.
func (w typeScript) call(ctx context.Context, method string, r peersample.PollRequest, reply any) error {
	request, err := json.Marshal(map[string]any{
		"count": r.Count, "minDistinct": r.MinDistinct, "allowPartial": r.AllowPartial, "missed": r.Missed,
		"query": r.Query, "quorum": r.Quorum, "timeoutMs": r.Timeout.Milliseconds(),
	})
	if err != nil {
		return err
	}
	node := exec.CommandContext(ctx, "node", filepath.Join(*compiled, "way.js"), w.address, method, string(request))
	node.Stderr = os.Stderr
	out, err := node.Output()
	if err != nil {
		return err
	}
	var outcome struct {
		Reply   json.RawMessage
		Failure string
	}
	if err := json.Unmarshal(out, &outcome); err != nil {
		return err
	}
	switch outcome.Failure {
	case "":
		return apiconv.JSON("json").Unmarshal(outcome.Reply, reply)
	case "Refusal too_few_peers":
		return peersample.ErrTooFewPeers
	case "ApiError invalid_argument":
		return peersample.ErrInvalidRequest
	}
	return fmt.Errorf("the client throws %s", outcome.Failure)
}

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

// asVoter, as its first argument, makes the test binary a user's program.
const asVoter = "as-voter"

// vote prints its start, what it finds on its disk, and each kind of vote that it gets.
func vote(api, state string) error {
	found, _ := os.ReadFile(filepath.Join(state, "kept")) // a new disk has none
	fmt.Printf("pid %d found %q\n", os.Getpid(), found)
	if err := os.WriteFile(filepath.Join(state, "kept"), []byte("it"), 0o600); err != nil {
		return err
	}
	c, err := client.New(api)
	if err != nil {
		return err
	}
	if err := c.SetReply(context.Background(), []byte("honest"), time.Hour); err != nil {
		return err
	}
	var schedule peersample.PollSchedule
	schedule.Count, schedule.Query = 20, []byte("the query")
	seen := map[string]bool{}
	for event, err := range c.Polls(context.Background(), schedule) {
		if err != nil {
			return err
		}
		for _, v := range event.Votes {
			if reply := string(v.Reply); v.Err == nil && !seen[reply] {
				seen[reply] = true
				fmt.Printf("vote %q\n", reply)
			}
		}
	}
	return nil
}

func TestAProgramVotesAndIsKilledWithItsNode(t *testing.T) {
	t.Parallel()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for lie, flags := range map[string][]string{"the query": nil, "a lie": {"--lie", "a lie"}} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			dir := dirWith(t, "s.toml", `nodes = 10
duration = "30s"
start_within = "1s"
churn = 0
clients = {vote_every = "1s"}
attack = {prefix_share = 0.5, identities_per_node = 10, flood = 1}
fault = [
  {kind = "kill", count = 1, spare_seeds = true, at = "10s", for = "1s", disk = "good"},
  {kind = "kill", count = 1, pick = "seeds", at = "10s", for = "1s", disk = "empty"},
]`)
			args := append(append([]string{"run", "s.toml"}, flags...), "--", self, asVoter, "{api}", "{state}")
			l := labCommand(t, dir, args...).start()
			_, output := l.wait()
			s := summaryIn(t, filepath.Join(dir, defaultOut))
			wantVerifiedSamples(t, s, output)
			if !strings.HasSuffix(s.Replay, asVoter+" '{api}' '{state}'") || strings.Contains(output, "  agreement") || strings.Contains(output, "program failed") {
				t.Errorf("the replay is %q, after:\n%s", s.Replay, output)
			}
			logs := readAll(filepath.Join(dir, defaultOut, "program*.log"))
			if strings.Count(logs, `found ""`) != 11 || strings.Count(logs, `found "it"`) != 1 {
				t.Errorf("want ten starts, and one more on each kind of disk:\n%s", logs)
			}
			honest, lies := strings.Count(logs, `vote "honest"`), strings.Count(logs, fmt.Sprintf("vote %q", lie))
			if honest == 0 || lies == 0 || honest+lies != strings.Count(logs, "vote ") {
				t.Errorf("want the program's votes and the attackers', and no others:\n%s", logs)
			}
			// A busy machine soon gives a number out again, so a program is known by its arguments, which name this run.
			own := fmt.Sprintf("%s\x00unix:/proc/%d/", asVoter, l.Process.Pid)
			for _, match := range regexp.MustCompile(`pid (\d+)`).FindAllStringSubmatch(logs, -1) {
				if strings.Contains(readAll("/proc/"+match[1]+"/cmdline"), own) {
					t.Errorf("program %s has outlived the run", match[1])
				}
			}
		})
	}
}

func TestAProgramThatFailsOrIsMissingFailsTheRun(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		args   []string
		status int
		want   string
	}{
		{[]string{"--", "sh", "-c", "echo node {index} disagrees; test {index} != 3"}, 1, `a program failed (exit status 1): "node 3 disagrees"`},
		{[]string{"--", "false"}, 1, "The run failed, since your program did"},
		{[]string{"--", "true"}, 0, "report:"},
		{[]string{"--", "./no-such-voter"}, 2, "no-such-voter"},
		{[]string{"voter.py"}, 2, `goes after "--"`},
		{[]string{"--lie", "red"}, 2, `after "--"`},
	} {
		args := append([]string{"run", "flood", "--nodes", "10", "--duration", "6s"}, c.args...)
		if status, output := labCommand(t, t.TempDir(), args...).start().wait(); status != c.status || !strings.Contains(output, c.want) {
			t.Errorf("%q gave status %d:\n%s", c.args, status, output)
		}
	}
}

package reach_test

import (
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/report/census"
)

func init() {
	reach.Timer = func(floor, usual, live, quiet int) (int, bool, error) {
		report := census.Report{Serving: true, MinPrefixes: floor, LivePrefixes: live, LiveError: live / 100, QuietPrefixes: quiet, WindowSeconds: 300}
		step, err := report.Step(usual)
		return step.Floor, step.Confirmed, err
	}
}

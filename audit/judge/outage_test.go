package judge

import (
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

func outageWorld(trial string) *world {
	w := fastWorld(trial)
	w.add(200, record.Begin, 0).Reason = record.Outage
	for tick := range 10 {
		w.round(201+float64(tick), 0, []string{host(1)})
	}
	for _, form := range record.Forms {
		e := w.add(220, record.Carried, 0)
		e.Reason, e.Rate = form, 1
	}
	w.add(280, record.Seldom, 0).Call = &record.Call{Answer: record.Answer{Message: "cut_off: this caller is too slow"}}
	return w
}

func TestADeepLossMustBeMostlyServedThroughout(t *testing.T) {
	const check = "serves through a deep loss"
	deep := func(trial string) *world {
		w := pacedWorld(trial)
		w.add(20, record.Begin, 0).Reason = record.DeepLoss
		w.add(240, record.End, 0).Reason = record.DeepLoss
		return w
	}
	refused := func(e *record.Event) { e.Kind, e.Peers, e.IDs = record.Refusal, nil, nil }
	findEach(t, deep, map[string][]fault{record.FourTrial: {
		{"a dip", check, "need 90%", edit(record.Round, 0, 100, 101, refused)},
		{"many short gaps", check, "need 95%", edit(record.Round, 0, 20, 240, func(e *record.Event) {
			if int(e.T/pollInterval)%12 == 0 {
				refused(e)
			}
		})},
	}})
}

func TestEachFaultOfTheOutageWorldIsFound(t *testing.T) {
	findEach(t, outageWorld, map[string][]fault{record.OutageTrial: {
		{"a refusal", "serves through a loss", "5.0 s into the loss", edit(record.Round, 0, 205, 205.1, func(e *record.Event) { e.Kind, e.Peers, e.IDs = record.Refusal, nil, nil })},
		{"a slow caller is served", "refuses a slow caller in a loss", "80.0 s into the loss", edit(record.Seldom, 0, 0, forever, func(e *record.Event) { e.Call = new(record.Call) })},
		{"an idle link", "every form of proof was tried", "carried no", edit(record.Carried, 0, 0, forever, func(e *record.Event) { e.Rate = 0 })},
	}})
}

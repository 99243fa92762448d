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

func TestEachFaultOfTheOutageWorldIsFound(t *testing.T) {
	findEach(t, outageWorld, map[string][]fault{record.OutageTrial: {
		{"a refusal", "serves through a loss", "5.0 s into the loss", edit(record.Round, 0, 205, 205.1, func(e *record.Event) { e.Kind, e.Peers, e.IDs = record.Refusal, nil, nil })},
		{"a slow caller is served", "refuses a slow caller in a loss", "80.0 s into the loss", edit(record.Seldom, 0, 0, forever, func(e *record.Event) { e.Call = new(record.Call) })},
		{"an idle link", "every form of proof was tried", "carried no", edit(record.Carried, 0, 0, forever, func(e *record.Event) { e.Rate = 0 })},
	}})
}

package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tessellate/peersample"
)

const markup = `<script>alert("x")</script>`

// markupNode has markup wherever a setting, a resolver or a router can put text.
type markupNode struct{ *fakeNode }

func (markupNode) Status() peersample.Status {
	return peersample.Status{
		Refusal: &peersample.Refusal{Reason: peersample.ErrCutOff},
		Advice:  "Mend " + markup, Network: markup, DiskError: markup, Seeds: []peersample.SeedStatus{{Seed: markup, Error: markup}},
	}
}

func TestPageShowsTheStateAndKeepsTextAsText(t *testing.T) {
	api := newService(markupNode{&fakeNode{}}, nil, nil)
	api.reloader.last.Store(&verdict{refusal: "line 1: a secret"})
	reply := httptest.NewRecorder()
	pageHandler(api)(reply, httptest.NewRequest(http.MethodGet, "/", nil))
	page := reply.Body.String()
	for _, want := range []string{"<h1>Refusing</h1>", "Mend &lt;script&gt;", "cut_off", "<h2>Live prefixes</h2>"} {
		if !strings.Contains(page, want) {
			t.Errorf("no %q in %s", want, page)
		}
	}
	if strings.Contains(page, "<script") || strings.Contains(page, "a secret") {
		t.Errorf("got %s", page)
	}
}

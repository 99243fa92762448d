package server

import (
	"bytes"
	"context"
	"net/http"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/statustext"
	"github.com/tessellate/peersample/internal/node/report/census/display"
)

// pageHandler shows a browser what the commands status and census would say.
func pageHandler(s *service) http.HandlerFunc {
	pages := &ration[[]byte]{now: s.now, build: s.page}
	return func(w http.ResponseWriter, _ *http.Request) {
		page, err := pages.get()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		_, _ = w.Write(page) // the browser sees any failure
	}
}

func (s *service) page() ([]byte, error) {
	status, err := s.Status(context.Background(), &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	// The reason can quote a settings file, and whoever reaches the metrics can read this page.
	if status.GetReloadError() != "" {
		status.ReloadError = "run peersample status to see why"
	}
	node := display.Node{Serving: status.GetServing(), Advice: status.GetAdvice(), Facts: statustext.Lines(status)}
	report := s.node.Census()
	var page bytes.Buffer
	err = display.NodePage(&page, node, &report, time.Now())
	return page.Bytes(), err
}

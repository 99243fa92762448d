package server

import (
	"net/http"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/statustext"
	"github.com/tessellate/peersample/internal/node/report/census/display"
)

// page shows a browser what the commands status and census would say.
func (s *service) page(w http.ResponseWriter, r *http.Request) {
	status, err := s.Status(r.Context(), &pb.StatusRequest{})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	// The reason can quote a settings file, and whoever reaches the metrics can read this page.
	if status.GetReloadError() != "" {
		status.ReloadError = "run peersample status to see why"
	}
	node := display.Node{Serving: status.GetServing(), Advice: status.GetAdvice(), Facts: statustext.Lines(status)}
	report := s.node.Census()
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	_ = display.NodePage(w, node, &report, time.Now()) // the browser sees any failure
}

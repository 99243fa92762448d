package server

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPanicInAHandlerIsLoggedAsAnErrorAndEndsOnlyItsCall(t *testing.T) {
	for cause, logged := range map[any]bool{"out of range": true, http.ErrAbortHandler: false} {
		var log strings.Builder
		panics := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(cause) })
		server := httptest.NewServer(logPanics(slog.New(slog.NewTextHandler(&log, nil)), panics))
		if reply, err := server.Client().Get(server.URL + "/Status"); err == nil {
			t.Errorf("after %v the caller gets %s, %v", cause, reply.Status, reply.Body.Close())
		}
		server.Close()
		for _, part := range []string{"level=ERROR", "out of range", "/Status", "http_test.go"} {
			if strings.Contains(log.String(), part) != logged {
				t.Errorf("after %v, want %q logged: %t; got %q", cause, part, logged, log.String())
			}
		}
	}
}

func TestOnlyAConnectionThatStaysIdleIsClosed(t *testing.T) {
	idle, used := occupantOf(t, "", 0).conn, occupantOf(t, "", 0).conn
	synctest.Test(t, func(t *testing.T) {
		idle.setIdle(true)
		used.setIdle(true)
		time.Sleep(idleTimeout - time.Second)
		used.setIdle(false)
		if time.Sleep(idleTimeout); !idle.closed.Load() || used.closed.Load() {
			t.Errorf("closed: the idle one %v, and the used one %v", idle.closed.Load(), used.closed.Load())
		}
	})
}

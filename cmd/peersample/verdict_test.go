//go:build linux

package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// behind returns the address of a proxy for a daemon, which calls meddle between a change and its reply.
func (d desk) behind(p *process, meddle func(*http.Server)) string {
	listener, err := net.Listen("unix", filepath.Join(d.t.TempDir(), "s"))
	check(d.t, err)
	var server *http.Server
	server = &http.Server{Protocols: new(http.Protocols), ReadHeaderTimeout: patience, Handler: &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", "localhost" },
		Transport: &http.Transport{DialContext: p.dial, DisableKeepAlives: true},
		ModifyResponse: func(r *http.Response) error {
			// A call with a stale revision has changed nothing.
			if !strings.HasSuffix(r.Request.URL.Path, "/Status") && r.StatusCode != http.StatusConflict {
				meddle(server)
			}
			return nil
		},
	}}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }() // it ends with the test
	context.AfterFunc(d.t.Context(), func() { _ = server.Close() })
	return "unix:" + listener.Addr().String()
}

func TestASavedChangeIsNeverReportedAsOneThatFailed(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.launch(1, 8, "alice")
	signed := func(serial int64) string {
		signed, err := signWith([]byte("rotation = 1\n"+readFile(t, d.file(serial, 8, "alice"))), d.key("alice"))
		check(t, err)
		return tempFile(t, string(signed))
	}
	late := d.behind(d.nodes[0], func(*http.Server) { time.Sleep(callTimeout + time.Second) })
	execute(t, d.binary, "publish", "--api", late, signed(2)).expect(t, 0, "Serial 2 is in force", "waiting")
	execute(t, d.binary, "reset-reach", "--api", late).expect(t, 0)

	lost := d.behind(d.nodes[0], func(*http.Server) { panic(http.ErrAbortHandler) })
	execute(t, d.binary, "publish", "--api", lost, signed(3)).expect(t, exitFailed, "no verdict")
	d.awaitSerial(3, d.nodes[0])
	// The client sends its call again, and finds no daemon.
	dying := func() string { return d.behind(d.nodes[0], func(s *http.Server) { _ = s.Close() }) }
	execute(t, d.binary, "publish", "--api", dying(), signed(4)).expect(t, exitFailed, "no verdict")
	execute(t, d.binary, "reset-reach", "--api", dying()).expect(t, exitFailed, "no verdict")
	if r := d.command(d.nodes[0], "publish", "missing.signed"); r.code != exitFailed || strings.Contains(fmt.Sprint(r), "start one") {
		t.Errorf("a missing file gave %v", r)
	}
	if r := d.command(d.nodes[0], "publish", signed(2)); r.code != exitFailed || strings.Contains(fmt.Sprint(r), "no verdict") {
		t.Errorf("a refusal gave %v", r)
	}
}

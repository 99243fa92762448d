package server

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/statustext"
	"github.com/tessellate/peersample/internal/node/report/census/display"
	"github.com/tessellate/peersample/test/harness"
)

var chromedriver = flag.String("chromedriver", "", "the `program` that drives a browser, for the test of the census's page")

// attackedNode repeats what a real node said beside a cloud, a loud sender and a forger.
type attackedNode struct {
	*fakeNode
	status peersample.Status
	census peersample.Census
}

func (n attackedNode) Status() peersample.Status { return n.status }
func (n attackedNode) Census() peersample.Census { return n.census }

const framed = "127.3.0.1"

func attack(t *testing.T) (after attackedNode) {
	synctest.Test(t, func(t *testing.T) {
		m, config := harness.NewNetwork(t), harness.Member()
		config.ASMap, config.DrawsPerSecond = "../testdata/upper-loopback.asmap", 40
		n := m.Start(harness.Address(0), config)
		m.Crowd(1, 12)
		m.Crowd(130, 12) // which that map has as AS64500
		time.Sleep(2 * time.Minute)
		from := netip.MustParseAddrPort("127.66.0.1:1")
		m.Flood(n, 20*time.Second, harness.Shout{From: from, PerSecond: 500},
			harness.Shout{From: netip.AddrPortFrom(from.Addr(), 2), As: netip.MustParseAddrPort(framed + ":7946"), PerSecond: 500})
		after = attackedNode{&fakeNode{}, n.Status(), n.Census()}
	})
	return after
}

// sight is what a reader sees. The script leaves out whatever is hidden.
type sight struct {
	Text        string
	Rows        [][]string
	Bar, Excess float64
}

const look = `const cloud = [...document.querySelectorAll("tr")].filter(row => row.innerText.startsWith("AS64500"));
return {
	text: document.body.innerText,
	rows: cloud.map(row => [...row.cells].filter(cell => cell.checkVisibility()).map(cell => cell.innerText)),
	bar: cloud[0]?.querySelector("rect").getBoundingClientRect().width,
	excess: document.documentElement.scrollWidth - document.documentElement.clientWidth,
};`

func TestABrowserShowsTheProviderAndTheLoudSender(t *testing.T) {
	if *chromedriver == "" {
		t.Skip("pass -chromedriver chromedriver")
	}
	node := attack(t)
	api := newService(node, nil, nil)
	served := httptest.NewServer(pageHandler(api))
	defer served.Close()
	status, err := api.Status(t.Context(), nil)
	check(t, err)
	var page bytes.Buffer
	saved := filepath.Join(t.TempDir(), "census.html")
	check(t, display.Page(&page, &node.census, time.Now(), statustext.Senders(status)...))
	check(t, os.WriteFile(saved, page.Bytes(), 0o600))

	b := openBrowser(t)
	for _, url := range []string{served.URL, "file://" + saved} {
		for _, width := range []int{1280, 360} {
			b.do("goog/cdp/execute", object{"cmd": "Emulation.setDeviceMetricsOverride", "params": object{"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false}}, nil)
			b.do("url", object{"url": url}, nil)
			var s sight
			b.do("execute/sync", object{"script": look, "args": []any{}}, &s)
			if !strings.Contains(s.Text, "127.66.0.1/32 sends") || !strings.Contains(s.Text, "may be forged") || strings.Contains(s.Text, framed) {
				t.Errorf("%s at %d px must name the loud sender, and not %s:\n%s", url, width, framed, s.Text)
			}
			// The cloud counts for one prefix, and has twelve.
			if len(s.Rows) < 2 || !slices.Equal(s.Rows[0][2:4], []string{"12", "12"}) || width > 600 && s.Bar < 10 || s.Excess > 0 {
				t.Errorf("%s at %d px: the cloud's rows are %q, with a bar of %.0f px, and the page is %.0f px too wide", url, width, s.Rows, s.Bar, s.Excess)
			}
		}
	}
}

type object = map[string]any

// browser is a session of the WebDriver protocol.
type browser struct {
	t   *testing.T
	url string
}

func openBrowser(t *testing.T) browser {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	check(t, free.Close())
	driver := exec.Command(*chromedriver, fmt.Sprint("--port=", free.Addr().(*net.TCPAddr).Port))
	driver.SysProcAttr, driver.Env = &syscall.SysProcAttr{Setpgid: true}, append(os.Environ(), "HOME="+t.TempDir())
	check(t, driver.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-driver.Process.Pid, syscall.SIGKILL) // and its browser
		_ = driver.Wait()
	})
	harness.Await(t, time.Minute, "the driver listens", func() bool {
		conn, err := net.Dial("tcp", free.Addr().String())
		return err == nil && conn.Close() == nil
	})
	args := []string{"--headless", "--disable-gpu", "--disable-background-networking", "--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	var session struct{ SessionID string }
	b := browser{t, "http://" + free.Addr().String()}
	b.do("session", object{"capabilities": object{"alwaysMatch": object{"goog:chromeOptions": object{"args": args}}}}, &session)
	b.url += "/session/" + session.SessionID
	t.Cleanup(func() { b.send(http.MethodDelete, b.url, object{}, nil) })
	return b
}

func (b browser) do(command string, request, reply any) {
	b.send(http.MethodPost, b.url+"/"+command, request, reply)
}

func (b browser) send(method, url string, request, reply any) {
	body, err := json.Marshal(request)
	check(b.t, err)
	call, err := http.NewRequest(method, url, bytes.NewReader(body))
	check(b.t, err)
	response, err := http.DefaultClient.Do(call)
	check(b.t, err)
	defer response.Body.Close()
	var answer struct{ Value json.RawMessage }
	check(b.t, json.NewDecoder(response.Body).Decode(&answer))
	if response.StatusCode != http.StatusOK {
		b.t.Fatalf("%s: %s", url, answer.Value)
	}
	if reply != nil {
		check(b.t, json.Unmarshal(answer.Value, reply))
	}
}

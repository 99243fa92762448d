//go:build linux

package main

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const packaging = "../../packaging/"

func TestEverySettingIsExplained(t *testing.T) {
	uncommented := func(name string) string {
		return regexp.MustCompile(`(?m)^#([a-z0-9-]+ = )`).ReplaceAllString(readFile(t, packaging+name), "$1")
	}
	own, network := uncommented("peersample.toml"), uncommented("network.toml")
	_, err := load(t, []string{own}, "--network-file", tempFile(t, network), "--private")
	check(t, err)
	manual := readFile(t, "../../docs/reference.md")
	for _, k := range allSettings {
		if retired(k) || formerMove(k) || k.key == "publishers-at" {
			continue
		}
		file := own
		if k.network {
			file = network
		}
		setByUnit := k.key == "state" || k.key == "api"
		if !strings.Contains(manual, "| `"+k.key+"`") || !setByUnit && !strings.Contains(file, "\n"+k.key+" = ") {
			t.Errorf("%s is missing from the manual or its packaged file", k.key)
		}
	}
}

// The daemon would only warn of a misspelt variable.
func TestContainerFilesUseRealVariables(t *testing.T) {
	for _, file := range []string{"Dockerfile", "compose.yaml", "kubernetes.yaml"} {
		names := regexp.MustCompile(`PEERSAMPLE_\w+`).FindAllString(readFile(t, packaging+"container/"+file), -1)
		for _, name := range names {
			t.Setenv(name, "1")
		}
		stray := strayVariables()
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(stray, name) }) {
			t.Errorf("%s sets %v; these are no settings: %v", file, names, stray)
		}
	}
}

func get(t *testing.T, url string) (code int, body string) {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, string(text)
}

func TestAlertsAndDashboardUseRealMetrics(t *testing.T) {
	t.Parallel()
	free, err := net.Listen("tcp", "127.1.0.1:0")
	check(t, err)
	free.Close()
	c := newCluster(t)
	c.grow(1, "--metrics", free.Addr().String())
	c.grow(10)
	c.awaitServing()
	_, scrape := get(t, "http://"+free.Addr().String()+"/metrics")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(readFile(t, packaging+"dashboard.json")), &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	rules := regexp.MustCompile(`expr: .*peersample_.*`).FindAllString(readFile(t, packaging+"alerts.yml"), -1)
	if len(queries) == 0 || len(rules) == 0 {
		t.Fatalf("found %d queries and %d rules", len(queries), len(rules))
	}
	for _, query := range append(queries, rules...) {
		checkSelectors(t, query, scrape)
	}
}

var (
	selector = regexp.MustCompile(`((?:peersample|process)_\w+)(\{[^}]*\})?`)
	matcher  = regexp.MustCompile(`(\w+)=~?"([^"$]*)"`) // skips the dashboard's variables
)

// checkSelectors wants a series in the scrape for each metric, and each label value, that the query names.
func checkSelectors(t *testing.T, query, scrape string) {
	selectors := selector.FindAllStringSubmatch(query, -1)
	if selectors == nil {
		t.Errorf("%s names no metric", query)
	}
	for _, s := range selectors {
		series := []string{s[1] + "[ {]"}
		for _, label := range matcher.FindAllStringSubmatch(s[2], -1) {
			for value := range strings.SplitSeq(label[2], "|") {
				series = append(series, s[1]+`\{.*`+label[1]+`="`+value+`"`)
			}
		}
		for _, want := range series {
			if !regexp.MustCompile("(?m)^" + want).MatchString(scrape) {
				t.Errorf("%s: the daemon has no series %s", query, want)
			}
		}
	}
}

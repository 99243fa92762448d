package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers are the product's folders, lowest first. The last is the root package.
var layers = []string{"/internal/node/protocol/", "/internal/node/host/", "/internal/node/policy/", "/internal/node/report/", "/"}

// besideTheNode is all else in internal. The root package uses none of it.
var besideTheNode = []string{"/internal/api/", "/internal/testnet/", "/internal/knownbug/"}

func TestImportsRunOneWay(t *testing.T) {
	const module = "github.com/tessellate/peersample"
	indexIn := func(folders []string, path string) int {
		folder := strings.TrimPrefix(path, module) + "/"
		return slices.IndexFunc(folders, func(f string) bool { return folder == f || f != "/" && strings.HasPrefix(folder, f) })
	}
	layerOf := func(path string) int {
		if i := indexIn(layers, path); i >= 0 {
			return i
		}
		return len(layers) // the API, the commands and the lab stand on the root
	}
	listed, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"/...").Output()
	if err != nil || !strings.Contains(string(listed), "/internal/node/protocol/core ") {
		t.Fatalf("the packages were not listed: %v", err)
	}
	for line := range strings.Lines(string(listed)) {
		paths := strings.Fields(line)
		if strings.HasPrefix(paths[0], module+"/internal/") && indexIn(slices.Concat(layers, besideTheNode), paths[0]) < 0 {
			t.Errorf("%s is in no layer: what the root package uses belongs in one of internal/node, and nothing else does", paths[0])
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, module) && layerOf(imported) > layerOf(paths[0]) {
				t.Errorf("%s imports %s, which stands on it", paths[0], imported)
			}
		}
	}
}

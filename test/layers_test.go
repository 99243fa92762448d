package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// layers are the product's folders, lowest first. The last is the root package.
var layers = []string{"/internal/protocol/", "/internal/host/", "/internal/policy/", "/internal/report/", "/"}

func TestImportsRunOneWay(t *testing.T) {
	const module = "github.com/tessellate/peersample"
	layerOf := func(path string) int {
		folder := strings.TrimPrefix(path, module) + "/"
		if i := slices.IndexFunc(layers, func(l string) bool { return folder == l || l != "/" && strings.HasPrefix(folder, l) }); i >= 0 {
			return i
		}
		return len(layers) // the API, the commands and the lab stand on the root
	}
	listed, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"/...").Output()
	if err != nil || !strings.Contains(string(listed), "/internal/protocol/core ") {
		t.Fatalf("the packages were not listed: %v", err)
	}
	for line := range strings.Lines(string(listed)) {
		paths := strings.Fields(line)
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, module) && layerOf(imported) > layerOf(paths[0]) {
				t.Errorf("%s imports %s, which stands on it", paths[0], imported)
			}
		}
	}
}

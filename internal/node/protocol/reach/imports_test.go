package reach

import (
	"go/build"
	"strings"
	"testing"
)

// What the package can't see can't make a node serve.
func TestImportsNothingOfTheNodeButPrefix(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil || len(pkg.Imports) == 0 {
		t.Fatalf("no imports were found: %v", err)
	}
	for _, path := range pkg.Imports {
		domain, _, _ := strings.Cut(path, "/")
		if strings.Contains(domain, ".") && !strings.HasSuffix(path, "/internal/node/protocol/prefix") || domain == "os" || domain == "net" {
			t.Errorf("it imports %s", path)
		}
	}
}

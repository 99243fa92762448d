package test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// An open bug has a journal file that says so, a test that shows it, and a place among the known issues.
// The folder open has those files, and those of the limits that the known issues link to.
func TestEveryOpenBugHasATestAndAKnownIssue(t *testing.T) {
	files, open := os.DirFS(".."), regexp.MustCompile(`\A# .*\n+Open\b`)
	fixed := regexp.MustCompile(`\A# .*\n+Fixed\b`)
	var tests strings.Builder
	err := fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(files, name)
		if strings.Contains(string(text), "knownbug.Shows(") {
			tests.Write(text)
		}
		return err
	})
	readme, readErr := fs.ReadFile(files, "README.md")
	bugs, globErr := fs.Glob(files, "journal/bugs/*/*.md")
	if loose, _ := fs.Glob(files, "journal/bugs/*.md"); len(loose) > 0 {
		t.Errorf("%v belong in journal/bugs/open or journal/bugs/closed", loose)
	}
	if err != nil || readErr != nil || globErr != nil || len(bugs) == 0 {
		t.Fatal(err, readErr, globErr, len(bugs))
	}
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	for _, bug := range bugs {
		text, err := fs.ReadFile(files, bug)
		if err != nil {
			t.Fatal(err)
		}
		name := strings.TrimSuffix(path.Base(bug), ".md")
		isOpen, tested, listed := open.Match(text), strings.Contains(tests.String(), `"`+name+`"`), strings.Contains(issues, bug+")")
		if tested != isOpen || isOpen && !listed || listed && fixed.Match(text) {
			t.Errorf("%s: open %v, with a test that is expected to fail %v, among the known issues %v", name, isOpen, tested, listed)
		}
		if inOpen := path.Dir(bug) == "journal/bugs/open"; isOpen && !inOpen || inOpen && fixed.Match(text) && !strings.Contains(issues, bug) {
			t.Errorf("%s is in the wrong folder", bug)
		}
	}
}

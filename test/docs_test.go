package test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	link        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // a colon makes it a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// prose is a page without its code blocks, in which "#" starts a comment and no heading.
func prose(files fs.FS, page string) (string, error) {
	text, err := fs.ReadFile(files, page)
	return codeBlock.ReplaceAllString(string(text), ""), err
}

// follow reports why a link on a page leads nowhere. Anchors are made as GitHub makes them.
func follow(files fs.FS, page, target string) error {
	file, anchor, _ := strings.Cut(target, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	if anchor == "" {
		_, err := fs.Stat(files, page)
		return err
	}
	text, err := prose(files, page)
	if err != nil {
		return err
	}
	for _, title := range heading.FindAllStringSubmatch(text, -1) {
		if anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") {
			return nil
		}
	}
	return fmt.Errorf("%s has no such heading", page)
}

// brokenLinks leaves out the journal's entries, which speak of the pages as they then were.
func brokenLinks(t *testing.T, files fs.FS) (broken []string) {
	err := fs.WalkDir(files, ".", func(page string, _ fs.DirEntry, err error) error {
		if page == "typescript/node_modules" { // other projects' pages, once npm has run
			return fs.SkipDir
		}
		if err != nil || path.Ext(page) != ".md" || strings.HasPrefix(page, "journal/") && page != "journal/README.md" {
			return err
		}
		text, err := prose(files, page)
		for _, target := range link.FindAllStringSubmatch(text, -1) {
			if err := follow(files, page, target[1]); err != nil {
				broken = append(broken, fmt.Sprintf("%s links to %s: %v", page, target[1], err))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

func TestNoLinkIsBroken(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("..")) {
		t.Error(broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	for target, isBroken := range map[string]bool{
		"../b.md": false, "../b.md#whats-in-go": false, "#top": false, "https://example.org/c.md": false,
		"b.md": true, "../b.md#top": true, "../b.md#comment": true, "#whats-in-go": true,
	} {
		broken := brokenLinks(t, fstest.MapFS{
			"docs/a.md": {Data: []byte("# Top\nSee [this](" + target + ").\n")},
			"b.md":      {Data: []byte("## What's in `Go`?\n```sh\n# comment\n```\n")},
		})
		if found := slices.ContainsFunc(broken, func(b string) bool { return strings.Contains(b, target) }); found != isBroken {
			t.Errorf("a link to %s gave %q", target, broken)
		}
	}
}

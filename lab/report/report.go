// Package report writes a judged run to a directory: summary.json for programs,
// and for people report.html, its first plot as share.svg, and time.md.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tessellate/peersample/lab/check"
)

// partPattern matches the files in which hosts leave their parts.
const partPattern = "part*.bin"

// Write creates dir if need be, and writes the summary's files there.
func Write(dir string, s *check.Summary) error {
	summary, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	share := shareChart(s)
	html, pageErr := render("page", page{s, share, servingChart(s), crowdChart(s)})
	svg, chartErr := render("chart", share)
	var time bytes.Buffer
	s.Time.Print(&time)
	write := func(name string, content []byte) error { return os.WriteFile(filepath.Join(dir, name), content, 0o644) }
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(pageErr, chartErr, write("summary.json", append(summary, '\n')), write("report.html", html), write("share.svg", svg), write("time.md", time.Bytes()))
}

// Merge judges the parts found in and below dirs as one run, and writes the
// result to out. The host of a part that cannot be read counts as missing.
func Merge(dirs []string, out string) (*check.Summary, error) {
	var parts []*check.Part
	var damaged []string
	for _, dir := range dirs {
		// The separator makes the walk follow a dir that is a symbolic link.
		err := filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if match, _ := filepath.Match(partPattern, entry.Name()); !match || entry.IsDir() {
				return nil
			}
			if part, err := check.ReadPart(path); err != nil {
				damaged = append(damaged, err.Error())
			} else {
				parts = append(parts, part)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	switch {
	case len(parts) == 0 && len(damaged) > 0:
		return nil, fmt.Errorf("no host's result can be read: %s", damaged[0])
	case len(parts) == 0:
		return nil, fmt.Errorf("no host's result (%s) in %s", partPattern, strings.Join(dirs, ", "))
	}
	world, err := check.Rebuild(parts[0])
	if err != nil {
		return nil, err
	}
	s, err := check.Summarize(world, parts...)
	if err != nil {
		return nil, err
	}
	s.Notes = append(s.Notes, damaged...)
	return s, Write(out, s)
}

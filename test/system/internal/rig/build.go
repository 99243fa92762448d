//go:build linux

package rig

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Releases are the commits whose disks this one must work with, the latest first.
var Releases = []string{"9d205b9", "b8c71f6", "dc743fb", "b4fec10", "b3da1c1", "db8106c", "a150881"}

// root is the repository, seen from the tests' directory.
const root = "../.."

var (
	override = flag.String("daemon", "", "test this `program`, not a build of the tree")
	// scratch holds the builds, and the daemons' directories. Those of t.TempDir
	// have names too long for a socket.
	scratch string
)

// Main runs the tests, all at once: they wait far more than they compute.
func Main(m *testing.M) (err error) {
	if scratch, err = os.MkdirTemp("", "rig"); err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := flag.Set("test.parallel", "64"); err != nil {
		return err
	}
	m.Run()
	return nil
}

// Current returns the path of the daemon under test.
func Current(t *testing.T) string {
	t.Helper()
	if *override != "" {
		return *override
	}
	program, err := buildCurrent()
	Must(t, err)
	return program
}

// Release returns the path of the daemon of one of the Releases.
func Release(t *testing.T, commit string) string {
	t.Helper()
	tree := Source(t, commit)
	return makeOnce(t, tree+".daemon", func() error { return build(tree, tree+".daemon") })
}

// Previous returns the path of the daemon of the latest release, beside which this one must work.
func Previous(t *testing.T) string { return Release(t, Releases[0]) }

// Source returns a directory that holds the files of one of the Releases.
func Source(t *testing.T, commit string) string {
	t.Helper()
	if err := command(root, "git", "cat-file", "-e", commit); err != nil {
		Lacks(t, "a release is built from a full git clone: %v", err)
	}
	tree := filepath.Join(scratch, commit)
	return makeOnce(t, tree, func() error {
		if err := command(root, "git", "archive", "--prefix", commit+"/", "--output", tree+".tar", commit); err != nil {
			return err
		}
		return command(scratch, "tar", "-xf", tree+".tar")
	})
}

// makers holds, by path, a function that makes it once.
var makers sync.Map

func makeOnce(t *testing.T, path string, maker func() error) string {
	t.Helper()
	once, _ := makers.LoadOrStore(path, sync.OnceValue(maker))
	Must(t, once.(func() error)())
	return path
}

var buildCurrent = sync.OnceValues(func() (string, error) {
	// go test reuses a result until something that the test itself opened changes.
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path != root && entry.IsDir() && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		return err
	})
	program := filepath.Join(scratch, "current")
	return program, errors.Join(err, build(root, program))
})

func build(tree, program string) error {
	return command(tree, "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./cmd/peersample")
}

func command(dir, name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", cmd, err, out)
	}
	return nil
}

//go:build linux

package main

import (
	"os"
	"os/user"
	"slices"
	"testing"
)

func TestRootChecksOnlyWhatTheServiceCanRead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	// A process can't take root back, so each check has its own.
	const dirVariable = "TEST_SERVICE_DIR"
	if dir := os.Getenv(dirVariable); dir != "" {
		serviceDir, serviceUser = dir, "nobody"
		root := newRoot()
		root.SetArgs([]string{"check", "--quiet"})
		check(t, root.Execute())
		wantGroupsOf(t, serviceUser)
		return
	}
	dir, err := os.MkdirTemp("/tmp", "service") //nolint:usetesting // the parents of t.TempDir are closed to others
	check(t, err)
	defer func() { check(t, os.RemoveAll(dir)) }()
	writeFile(t, dir+"/peersample.toml", "")
	writeFile(t, dir+"/network.toml", "network = 'packaged'\nprivate = true\nmin-prefixes = 8\n")
	check(t, os.Chmod(dir, 0o755))
	check(t, os.Chmod(dir+"/peersample.toml", 0o644))
	checkAt := func(mode os.FileMode) result {
		check(t, os.Chmod(dir+"/network.toml", mode))
		return execute(t, "env", dirVariable+"="+dir, os.Args[0], "-test.run=^"+t.Name()+"$")
	}
	checkAt(0o644).expect(t, 0)
	checkAt(0o640).expect(t, 1, "network.toml: permission denied")
}

// wantGroupsOf wants this process in the groups that systemd would give an account's service, and no others.
func wantGroupsOf(t *testing.T, name string) {
	account, err := user.Lookup(name)
	check(t, err)
	want, err := groupsOf(account)
	check(t, err)
	got, err := os.Getgroups()
	check(t, err)
	slices.Sort(want)
	if slices.Sort(got); len(got) == 0 || !slices.Equal(got, want) {
		t.Errorf("it checks with the groups %v, and %s has %v", got, name, want)
	}
}

func TestCheckKeepsTheGroupsOfTheAccount(t *testing.T) {
	account, err := user.Current()
	check(t, err)
	groups, err := groupsOf(account)
	check(t, err)
	if !slices.Contains(groups, os.Getgid()) {
		t.Errorf("%s has the groups %v", account.Username, groups)
	}
}

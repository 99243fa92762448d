package main

import (
	"errors"
	"os"
	"os/user"
	"strconv"
	"syscall"

	"github.com/spf13/pflag"
)

// serviceDir is the working directory of the packaged service. Tests replace it.
var serviceDir = "/etc/peersample"

// serviceUser runs it. Tests replace that too.
var serviceUser = "peersample"

// serviceArgs are the arguments that the systemd unit gives to "run".
func serviceArgs() []string {
	return []string{
		"--config", serviceDir + "/peersample.toml", "--network-file", serviceDir + "/network.toml",
		"--state", "/var/lib/peersample", "--api", "unix:" + packagedSocket,
	}
}

// meansService reports whether the package is installed, and neither a flag nor a
// variable describes some other node.
func (from *sources) meansService() bool {
	flagged := false
	from.flags.Visit(func(f *pflag.Flag) { flagged = flagged || f.Name != "quiet" })
	if flagged || from.files() != nil || os.Getenv(variable("network")) != "" {
		return false
	}
	_, err := os.Stat(serviceDir)
	return err == nil
}

// becomeService gives this process the service's user, arguments and directory, and takes
// away the caller's variables, which the service would not see.
func (from *sources) becomeService() error {
	for _, k := range allSettings {
		_ = os.Unsetenv(variable(k.key)) // fails only for a malformed name
	}
	if err := becomeServiceUser(); err != nil {
		return err
	}
	if err := os.Chdir(serviceDir); err != nil {
		return err
	}
	return from.flags.Parse(serviceArgs())
}

// becomeServiceUser gives up root, who can read files that the service can't. Without the package there is no such user.
func becomeServiceUser() error {
	if os.Geteuid() != 0 {
		return nil
	}
	account, err := user.Lookup(serviceUser)
	if errors.As(err, new(user.UnknownUserError)) {
		return nil
	}
	if err != nil {
		return err
	}
	uid, uidErr := strconv.Atoi(account.Uid)
	gid, gidErr := strconv.Atoi(account.Gid)
	groups, groupsErr := groupsOf(account)
	if err := errors.Join(uidErr, gidErr, groupsErr); err != nil {
		return err
	}
	return errors.Join(syscall.Setgroups(groups), syscall.Setgid(gid), syscall.Setuid(uid))
}

// groupsOf returns the groups that an account is a member of, which systemd gives its service too.
func groupsOf(account *user.User) ([]int, error) {
	ids, err := account.GroupIds()
	groups := make([]int, len(ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		groups[i], err = strconv.Atoi(ids[i])
	}
	return groups, err
}

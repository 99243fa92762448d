package daemon

import (
	"fmt"
	"runtime/debug"
)

// number is this release's, as in the changelog. packaging/build.sh reads it here.
const number = "0.9.3"

// release is set by the linker for packaged builds.
var release string

// Version returns the release's number, and its commit if the build has recorded one.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+g%.7s", number, setting.Value)
			}
		}
	}
	return number
}

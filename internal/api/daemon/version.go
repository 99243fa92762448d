package daemon

import "runtime/debug"

// release is set by the linker for packaged builds.
var release string

// Version returns the release, or else the module version that Go recorded.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

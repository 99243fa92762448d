//go:build linux

package system

import (
	"os"
	"syscall"
	"testing"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

// Stop demands a clean exit, which a daemon that a signal has killed cannot give.
func TestSignalsThatAskForNoExit(t *testing.T) {
	slow(t)
	alone := func(t *testing.T) *rig.Daemon {
		return rig.Loopback(t).NewDaemon("alone", "--private", "--listen", "127.0.0.1:0")
	}
	t.Run("the log's reader leaves", func(t *testing.T) {
		reader, writer, err := os.Pipe()
		rig.Must(t, err)
		defer writer.Close()
		d := alone(t)
		d.Stderr = writer
		d.Run(rig.Current(t))
		rig.Must(t, reader.Close())
		rig.Must(t, d.Change("SetServing", `{"serving":false}`))
		rig.Must(t, d.Change("ResetReach", `{}`))
		d.Stop()
	})
	t.Run("SIGHUP", func(t *testing.T) {
		d := alone(t).Run(rig.Current(t))
		rig.Must(t, d.Signal(syscall.SIGHUP))
		_, err := d.Status()
		rig.Must(t, err)
		d.Stop()
	})
}

//go:build linux

package world

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strconv"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// StartFloor is Start for cmd/floor, which has pipes in place of the API. So the Daemon has no
// Client. It reads each result, and writes reply in return.
func StartFloor(ctx context.Context, o *Options, index int, reply []byte) (*Daemon, error) {
	w, err := newWorld(o, uint64(index))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	cmd := command(ctx, o.commandLine("-listen", w.own(), "-port", strconv.Itoa(int(w.Port)),
		"-prefixes", strconv.Itoa(o.Prefixes), "-public="+strconv.FormatBool(o.Public)))
	d := &Daemon{world: w, stop: func() { cancel(); _ = cmd.Wait() }} // it was killed
	replies, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err = errors.Join(errIn, errOut, cmd.Start()); err != nil {
		d.stop()
		return nil, err
	}
	d.Process = Process(cmd.Process.Pid)
	results := bufio.NewReaderSize(output, 1<<16)
	address, _, _ := results.ReadLine() // empty if the program has ended
	if w.daemon, err = prefix.Parse(string(address)); err != nil {
		d.stop()
		return nil, err
	}
	go w.run(ctx)
	go acknowledge(results, replies, reply)
	return d, nil
}

func acknowledge(results io.Reader, replies io.Writer, reply []byte) {
	var err error
	for buffer := make([]byte, 1<<16); err == nil; {
		if _, err = results.Read(buffer); err == nil {
			_, err = replies.Write(reply)
		}
	}
}

package user

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"time"
)

// LinkName is that of a socket beside the API's. A user in another process gets its Job there, and sends its Reports.
const LinkName = "user.sock"

// A report to the benchmark would cost as much as one to a client, so they are gathered for gatherTime.
const gatherTime = 2 * time.Second

// Obey does the job that a benchmark gives it.
func Obey(ctx context.Context, link string, n Node) error {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", link)
	if err != nil {
		return err
	}
	var job Job
	if err := json.NewDecoder(conn).Decode(&job); err != nil {
		return err
	}
	if Uses[job.Use] == nil {
		return errors.New("no such use: " + job.Use)
	}
	var mu sync.Mutex
	var gathered []Report
	return Uses[job.Use](&job, ctx, n, func(r Report) {
		mu.Lock()
		defer mu.Unlock()
		if gathered = append(gathered, r); job.Use == "start" || time.Duration(len(gathered))*job.Every >= gatherTime {
			_ = binary.Write(conn, binary.LittleEndian, gathered) // the benchmark has ended
			gathered = gathered[:0]
		}
	})
}

// Command gives a job to the next user that calls, and passes on its reports until it ends. The caller closes the link.
func Command(ctx context.Context, link net.Listener, job *Job, report func(Report)) error {
	conn, err := link.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = json.NewEncoder(conn).Encode(job)
	for in := bufio.NewReader(conn); err == nil; {
		var r Report
		if err = binary.Read(in, binary.LittleEndian, &r); err == nil {
			report(r)
		}
	}
	return errors.Join(errors.New("the user has ended"), err)
}

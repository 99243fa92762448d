package devnet

import (
	"context"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/machine"
)

// pollVoter is a user's application that votes over its daemon's polls. It publishes no
// service, and starts once the daemon serves.
type pollVoter struct {
	start func() (*programVoter, error)
	// program is nil until then.
	program *programVoter
}

func (*pollVoter) service(context.Context) (machine.Service, error) { return machine.Service{}, nil }

func (*pollVoter) greet(context.Context, *client.Client) error { return nil }

func (v *pollVoter) attach() (err error) {
	v.program, err = v.start()
	return err
}

func (v *pollVoter) fault() error {
	if v.program == nil {
		return nil
	}
	return v.program.fault()
}

func (v *pollVoter) stop() {
	if v.program != nil {
		v.program.stop()
	}
}

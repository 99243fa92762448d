package devnet

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/machine"
)

// voter is the application beside one node of a devnet.
type voter interface {
	// service waits until the voter can say where it listens.
	service(ctx context.Context) (machine.Service, error)
	// greet is called from its daemon's start until it succeeds.
	greet(ctx context.Context, daemon *client.Client) error
	// attach is called once its daemon serves.
	attach() error
	// fault says why it has stopped, or is nil.
	fault() error
	stop()
}

// A query to the built-in voter is a nonce, padded to the size of the reply. That is
// the vote, and a signature over the label, the nonce and the vote.
const (
	voteNonceSize = 16
	voteSize      = 1 + ed25519.SignatureSize
	voteLabel     = "snowball vote\x00"
)

// builtinVoter always votes 0: to polls, and over a UDP port of its own for clients that only sample.
type builtinVoter struct {
	conn *net.UDPConn
	key  ed25519.PrivateKey
}

func startBuiltinVoter(ip netip.Addr) (*builtinVoter, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err != nil {
		return nil, err
	}
	v := &builtinVoter{conn, key}
	go v.serve()
	return v, nil
}

func (v *builtinVoter) serve() {
	query := make([]byte, voteSize+1)
	for {
		n, from, err := v.conn.ReadFromUDPAddrPort(query)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && n == voteSize {
			signature := ed25519.Sign(v.key, []byte(voteLabel+string(query[:voteNonceSize])+"\x00"))
			_, _ = v.conn.WriteToUDPAddrPort(append([]byte{0}, signature...), from) // a lost vote is a missing vote
		}
	}
}

func (v *builtinVoter) service(context.Context) (machine.Service, error) {
	return machine.Service{Port: v.conn.LocalAddr().(*net.UDPAddr).AddrPort().Port(), Key: v.key.Public().(ed25519.PublicKey)}, nil
}

// A daemon is on standby until it has a reply, and its peers' first views would say so.
func (*builtinVoter) greet(ctx context.Context, daemon *client.Client) error {
	return daemon.SetReply(ctx, []byte{0}, math.MaxInt64)
}

func (*builtinVoter) attach() error { return nil }

func (*builtinVoter) fault() error { return nil }

func (v *builtinVoter) stop() { _ = v.conn.Close() }

// announceTime is how long a program has to print its service.
const announceTime = time.Minute

var announcement = regexp.MustCompile(`--service-port (\d+) --service-key ([[:xdigit:]]+)( --votes)?\s`)

// programVoter is the user's own application.
type programVoter struct {
	cmd   *exec.Cmd
	log   string
	ended chan struct{}
	// votes says that it has announced that it answers polls.
	votes bool
}

// startProgramVoter runs a command with {index}, {api} and {listen} replaced by the node's.
func startProgramVoter(command []string, index int, node *machine.Daemon, logPath string) (*programVoter, error) {
	fill := strings.NewReplacer("{index}", strconv.Itoa(index), "{api}", node.API, "{listen}", node.Listen)
	v := &programVoter{cmd: exec.Command(command[0]), log: logPath, ended: make(chan struct{})}
	for _, arg := range command[1:] {
		v.cmd.Args = append(v.cmd.Args, fill.Replace(arg))
	}
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	// A group of its own keeps Ctrl-C from it, and lets stop reach its children.
	v.cmd.Stdout, v.cmd.Stderr, v.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := v.cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the voter: %w", err)
	}
	go func() {
		_ = v.cmd.Wait() // fault reports it
		// The devnet goes on, so the voter's children must not keep its port.
		_ = syscall.Kill(-v.cmd.Process.Pid, syscall.SIGKILL) // there may be none
		close(v.ended)
	}()
	return v, nil
}

func (v *programVoter) service(ctx context.Context) (machine.Service, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, announceTime, errors.New(`the voter has not printed "--service-port N --service-key HEX" in a minute`))
	defer cancel()
	for {
		printed, err := os.ReadFile(v.log)
		if err := errors.Join(err, v.fault()); err != nil {
			return machine.Service{}, err
		}
		if match := announcement.FindSubmatch(printed); match != nil {
			port, portErr := strconv.ParseUint(string(match[1]), 10, 16)
			key, keyErr := hex.DecodeString(string(match[2]))
			if err := errors.Join(portErr, keyErr); err != nil {
				return machine.Service{}, fmt.Errorf("the voter printed %q: %w", match[0], err)
			}
			v.votes = match[3] != nil
			return machine.Service{Port: uint16(port), Key: key}, nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return machine.Service{}, context.Cause(ctx)
		}
	}
}

func (*programVoter) greet(context.Context, *client.Client) error { return nil }

func (*programVoter) attach() error { return nil }

func (v *programVoter) fault() error {
	select {
	case <-v.ended:
		return fmt.Errorf("a voter stopped (%s): %s", v.cmd.ProcessState, machine.LastLine(v.log))
	default:
		return nil
	}
}

func (v *programVoter) stop() {
	if v.fault() == nil {
		_ = syscall.Kill(-v.cmd.Process.Pid, syscall.SIGKILL) // it may just have ended
	}
	<-v.ended
}

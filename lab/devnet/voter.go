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
	"regexp"
	"strconv"
	"strings"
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
	*machine.Program
	// votes says that it has announced that it answers polls.
	votes bool
}

// startProgramVoter runs a command with {index}, {api} and {listen} replaced by the node's.
func startProgramVoter(command []string, index int, node *machine.Daemon, logPath string) (*programVoter, error) {
	fill := strings.NewReplacer("{index}", strconv.Itoa(index), "{api}", node.API, "{listen}", node.Listen)
	program, err := machine.StartProgram(command, fill, logPath)
	if err != nil {
		return nil, err
	}
	return &programVoter{Program: program}, nil
}

func (v *programVoter) service(ctx context.Context) (machine.Service, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, announceTime, errors.New(`the voter has not printed "--service-port N --service-key HEX" in a minute`))
	defer cancel()
	for {
		printed, err := os.ReadFile(v.Log)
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
	if outcome := v.Outcome(); outcome != nil {
		return fmt.Errorf("a voter stopped (%s): %s", outcome, machine.LastLine(v.Log))
	}
	return nil
}

func (v *programVoter) stop() { v.Stop() }

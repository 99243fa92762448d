package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/scenario"
)

// DefaultPort is a host's base port unless the hosts file gives another.
const DefaultPort = 9000

// maxHosts bounds a hosts file.
const maxHosts = 1 << 14

// HostEntry is one line of a hosts file.
type HostEntry struct {
	// Name is a host name or an IP address.
	Name string
	// Port is the first of the UDP ports that the host uses: one for each
	// node that can be up at once, then its attackers' and its own.
	Port uint16
}

// ParseHosts reads a hosts file: a name or an address on each line, with an
// optional base port, and # comments. Lines without a port get defaultPort.
func ParseHosts(text string, defaultPort uint16) ([]HostEntry, error) {
	var hosts []HostEntry
	lineOf := map[HostEntry]int{}
	err := scenario.ReadLines(text, func(number int, line string) error {
		host, err := parseHost(line, defaultPort)
		switch {
		case err != nil:
			return err
		case lineOf[host] != 0:
			return fmt.Errorf("repeats line %d; give each entry of one machine its own base port", lineOf[host])
		case len(hosts) == maxHosts:
			return fmt.Errorf("more than %d hosts", maxHosts)
		}
		hosts, lineOf[host] = append(hosts, host), number
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		return nil, errors.New("no hosts are listed")
	}
	return hosts, nil
}

func parseHost(line string, defaultPort uint16) (HostEntry, error) {
	host := HostEntry{strings.ToLower(line), defaultPort}
	if name, port, err := net.SplitHostPort(host.Name); err == nil {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return host, fmt.Errorf("port %q is not from 1 to 65535", port)
		}
		host = HostEntry{name, uint16(number)}
	}
	if ip, err := netip.ParseAddr(strings.Trim(host.Name, "[]")); err == nil {
		if ip = ip.Unmap(); ip.IsUnspecified() || ip.IsMulticast() {
			return host, fmt.Errorf("%s is not the address of one host", ip)
		}
		host.Name = ip.String()
	} else if host.Name == "" || strings.Trim(host.Name, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return host, fmt.Errorf("%q is not NAME, ADDRESS, NAME:PORT or ADDRESS:PORT", line)
	}
	return host, nil
}

// ResolveHosts returns each host's address and base port. IPv4 is preferred, so
// that every host makes the same choice for a name that has both families.
func ResolveHosts(ctx context.Context, resolver peersample.Resolver, hosts []HostEntry) ([]netip.AddrPort, error) {
	resolved := make([]netip.AddrPort, len(hosts))
	for i, host := range hosts {
		ips, err := resolver.LookupNetIP(ctx, "ip", host.Name)
		if err != nil {
			return nil, fmt.Errorf("host %d: %w", i, err)
		}
		var best netip.Addr
		for _, ip := range ips {
			if ip = ip.Unmap(); !best.IsValid() || ip.Less(best) {
				best = ip
			}
		}
		resolved[i] = netip.AddrPortFrom(best, host.Port)
	}
	return resolved, nil
}

package scenario

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Layout is the content of a layout file: where the nodes and attackers live.
type Layout struct {
	Honest    []prefix.Host
	Attackers []Range
}

// Range is a block of addresses with attackers' identities spread over it.
type Range struct {
	Block      netip.Prefix
	Identities int
}

// PortsPerAddress is the most identities that one address can hold.
const PortsPerAddress = 50_000

// ParseLayout reads the text of a layout file.
func ParseLayout(text []byte) (*Layout, error) {
	p := layoutParser{lineOf: map[prefix.Host]int{}}
	if err := ReadLines(string(text), p.entry); err != nil {
		return nil, err
	}
	if len(p.Honest) == 0 {
		return nil, errors.New(`no honest nodes; each needs a line such as "honest 91.96.238.218:9651"`)
	}
	return &p.Layout, nil
}

type layoutParser struct {
	Layout
	line       int
	lineOf     map[prefix.Host]int
	identities int
}

func (p *layoutParser) entry(number int, line string) error {
	p.line = number
	words := strings.Fields(line)
	switch {
	case len(words) == 2 && strings.EqualFold(words[0], "honest"):
		return p.honest(words[1])
	case len(words) == 3 && strings.EqualFold(words[0], "attacker"):
		return p.attacker(words[1], words[2])
	}
	return fmt.Errorf(`expected "honest IP:PORT" or "attacker RANGE COUNT", found %.80q`, line)
}

func (p *layoutParser) honest(address string) error {
	host, err := prefix.Parse(address)
	switch {
	case err != nil:
		return fmt.Errorf("%.80q is not IP:PORT or [IPv6]:PORT", address)
	case host.Port == 0:
		return fmt.Errorf("%s has port 0, which nobody can contact", host)
	case host.Scope() != prefix.Public:
		return notPublic(host)
	case p.lineOf[host] != 0:
		return fmt.Errorf("%s is already on line %d", host, p.lineOf[host])
	case len(p.Honest) == MaxNodes:
		return fmt.Errorf("more than %d honest nodes", MaxNodes)
	}
	p.lineOf[host] = p.line
	p.Honest = append(p.Honest, host)
	return nil
}

func (p *layoutParser) attacker(blockText, countText string) error {
	block, err := parseBlock(blockText)
	if err != nil {
		return fmt.Errorf("%.80q is not a range such as 73.109.0.0/16, or one address", blockText)
	}
	if prefix.From(netip.AddrPortFrom(block.Addr(), 1)).Scope() != prefix.Public {
		return notPublic(block)
	}
	count, err := strconv.Atoi(countText)
	if err != nil || count < 1 {
		return fmt.Errorf("%.80q is not a number of identities; write a whole number from 1, digits only", countText)
	}
	if count > MaxIdentities-p.identities {
		return fmt.Errorf("more than %d identities", MaxIdentities)
	}
	if free := block.Addr().BitLen() - block.Bits(); free < 8 && count > PortsPerAddress<<free {
		return fmt.Errorf("%s cannot hold %d identities; the limit is %d for each address", block, count, PortsPerAddress)
	}
	p.identities += count
	p.Attackers = append(p.Attackers, Range{block, count})
	return nil
}

// parseBlock returns a range in canonical form: masked, and IPv4 as IPv4.
func parseBlock(text string) (netip.Prefix, error) {
	block, err := netip.ParsePrefix(text)
	if addr, addrErr := netip.ParseAddr(text); addrErr == nil {
		block, err = addr.Prefix(addr.BitLen())
	}
	if block = block.Masked(); block.Addr().Is4In6() {
		block = netip.PrefixFrom(block.Addr().Unmap(), block.Bits()-96)
	}
	return block, err
}

func notPublic(what fmt.Stringer) error {
	return fmt.Errorf("%s is private or reserved, so no node would contact it; use a public address (it is only emulated)", what)
}

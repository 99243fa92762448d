// Package names parses HOST:PORT settings, and follows those that are names in the DNS.
package names

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"unicode"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Target is an IP address or a name, with a port. The zero Target means "none".
type Target struct {
	// Text is what was parsed, without white space around it.
	Text string
	// Host is set for an IP address, and Name otherwise.
	Host prefix.Host
	Name string
	Port uint16
}

// Parse reads HOST:PORT. Blank text gives the zero Target.
func Parse(text string) (Target, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return Target{}, nil
	}
	name, portText, err := net.SplitHostPort(text)
	if err != nil || name == "" {
		return Target{}, errors.New("want HOST:PORT, with brackets around an IPv6 address")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Target{}, errors.New("the port must be a number from 1 to 65535")
	}
	t := Target{Text: text, Port: uint16(port)}
	if ip, err := netip.ParseAddr(name); err == nil {
		t.Host = prefix.From(netip.AddrPortFrom(ip, t.Port))
		return t, nil
	}
	const digits, letters = "0123456789.", "abcdefghijklmnopqrstuvwxyz-_"
	if strings.Trim(name, digits) == "" || strings.Trim(strings.ToLower(name), digits+letters) != "" {
		return Target{}, errors.New("the host is neither an IP address nor a name")
	}
	t.Name = name
	return t, nil
}

// SplitList splits entries at commas and spaces, and drops empty and repeated ones.
func SplitList(entries []string) (texts []string) {
	isBreak := func(r rune) bool { return r == ',' || unicode.IsSpace(r) }
	seen := map[string]bool{}
	for _, text := range strings.FieldsFunc(strings.Join(entries, ","), isBreak) {
		if !seen[text] {
			seen[text] = true
			texts = append(texts, text)
		}
	}
	return texts
}

// Same reports whether two targets differ at most in letter case.
func (t Target) Same(other Target) bool { return strings.EqualFold(t.Text, other.Text) }

package blackbox

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// linksTrial has voters behind slow and policed uplinks. The slow ones give replies of 1,000 bytes,
// which with all else takes about 1 Mbit/s. Their modems hold a second of packets.
func linksTrial() *trial {
	const all, roomy, thin = 40, 1800, 600 // kbit/s
	slow, narrow, policed := []int{10, 11, 12}, []int{13}, []int{14, 15}
	t := newTrial(18964, all, 32)
	t.mark(between(36, all)...)
	t.vote(between(0, all)...)
	t.launch(0, between(0, all)...)
	script := shapingScript
	t.modems = append(narrow, slow...)
	for _, i := range t.modems {
		t.members[i].apps = []app{(*client).schedule, replyWith(1000)}
		outer, rate, condition := netip.MustParseAddrPort(t.members[i].address), roomy, record.Shaped
		if i == narrow[0] {
			rate, condition = thin, record.Thin
		}
		script += fmt.Sprintf(modemScript, i, outer.Addr(), outer.Port(), rate, uploadPort)
		t.during(5, trialDuration, condition, i)
	}
	for _, i := range policed {
		outer := netip.MustParseAddrPort(t.members[i].address)
		script += fmt.Sprintf(policerScript, outer.Addr(), outer.Port()+1)
		t.during(5, trialDuration, record.Shaped, i)
	}
	t.add(90, upload(3, 5*roomy, roomy), slow[0])
	t.add(200, upload(20, 2*roomy, roomy), slow[0], slow[1])
	t.add(300, upload(45, 5*roomy, roomy), slow[1])
	t.restart(120, syscall.SIGKILL, "empty", slow[2])
	t.restart(140, syscall.SIGKILL, "good", policed[1])
	t.freeze(240, 280, slow[2])
	t.restart(290, syscall.SIGKILL, "empty", policed[1])
	t.restart(320, syscall.SIGTERM, "good", narrow...)
	t.setUp = func(string) error {
		if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			return fmt.Errorf("shaping the links, in the namespace that audit/trials makes: %w: %s", err, out)
		}
		return nil
	}
	return t
}

// A modem queues what the link sends on a daemon's behalf, so that the daemon's socket feels nothing.
// A policer sees the daemon's own packets, in their bursts. The script stops outside a namespace with no way out.
const (
	shapingScript = `test "$(ip -o link | wc -l)" = 1
tc qdisc add dev lo root handle 1: htb direct_qlen 100000
nft add table ip audit
nft add chain ip audit policers '{ type filter hook input priority 0; }'
`
	modemScript = `tc class add dev lo parent 1: classid 1:%[1]d htb rate 1gbit quantum 1500
tc qdisc add dev lo parent 1:%[1]d tbf rate %[4]dkbit burst 5k latency 1s
for port in %[3]d %[5]d; do
tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip src %[2]s match ip sport %[3]d 0xffff match ip dport $port 0xffff flowid 1:%[1]d
done
`
	policerScript = "nft add rule ip audit policers ip saddr %s udp sport %d limit rate over 1000/second burst 20 packets drop\n"
)

const uploadPort = 9

// upload is another program that sends through a daemon's modem, to a port of its host that is closed.
func upload(seconds, kbits, modemKbits int) action {
	const size, tick = 1200, 10 * time.Millisecond
	return func(ctx context.Context, d *daemon) error {
		p := d.link.ports[d.index]
		sink, packet := netip.AddrPortFrom(p.inner.Addr(), uploadPort), make([]byte, size)
		d.trace.Write(record.Event{Kind: record.Begin, Node: d.address, Reason: record.Congested, Share: 1 - float64(modemKbits)/float64(kbits)})
		for began, sent := time.Now(), 0; time.Since(began).Seconds() < float64(seconds) && sleep(ctx, tick); {
			for ; float64(sent) < time.Since(began).Seconds()*float64(kbits)*1000/8; sent += size {
				_, _ = p.outer.WriteToUDPAddrPort(packet, sink) // the modem drops most
			}
		}
		d.trace.Write(record.Event{Kind: record.End, Node: d.address, Reason: record.Congested})
		return nil
	}
}

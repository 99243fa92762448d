package netfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// The model's people publish three settings, each with the number of the publication. The timer only adds units to a floor's thousands.
var modelSettings = []struct {
	key   string
	value func(n int) any
	read  func(*File) (n int)
}{
	{"min-prefixes", func(n int) any { return 1000 * n }, func(f *File) int { return f.MinPrefixes / 1000 }},
	{"seeds", func(n int) any { return []string{fmt.Sprint("192.0.2.1:", 7946+n)} }, func(f *File) (n int) {
		_, _ = fmt.Sscanf(f.Seeds[0], "192.0.2.1:%d", &n)
		return n - 7946
	}},
	{"asmap", func(n int) any { return fmt.Sprint(n) }, func(f *File) (n int) {
		_, _ = fmt.Sscan(f.ASMap, &n)
		return n
	}},
}

// word is one person's value for a setting. Replaces is the word that her node had in force.
type word struct {
	setting, replaces int
	// at and file are set once it has been published.
	at   *Chain
	file *File
}

type waiting struct {
	file *File
	word int
}

// polity is a network in which only some nodes meet. The last is off until the end, and those in old run 0.7.1.
type polity struct {
	t          *testing.T
	random     *rand.Rand
	first      string
	nodes, old []*Chain
	words      []word
	drafts     []waiting
	secrets    map[string]key
	rotation   int
	mergers    int
}

func (p *polity) newKey() string {
	k := keyOf(byte(100 + len(p.secrets)))
	p.secrets[k.public] = k
	return k.public
}

// draft makes a file as the commands do, from the text that a node hands out.
func (p *polity) draft(at *Chain) waiting {
	from, values, signers, n := parsed(p.t, at.InForce().Text), map[string]any{}, []key{alice, bob}, 0
	next, kind := from.Next, p.random.IntN(8)
	switch {
	case kind < 3:
		next, values["min-prefixes"], signers = from.Step, from.MinPrefixes+1, []key{p.secrets[from.Timers[0]]}
	case kind < 5:
		to := Keys{[]string{alice.public, bob.public, p.newKey()}, []string{oneOf(p.random, []string{from.Timers[0], p.newKey()})}, 2}
		next, signers = changeTo(from, to), append(signers, proposer)
	}
	if kind >= 4 {
		i := p.random.IntN(len(modelSettings))
		n, p.words = len(p.words), append(p.words, word{setting: i, replaces: modelSettings[i].read(from)})
		values[modelSettings[i].key] = modelSettings[i].value(n)
		if i == 0 {
			values["shrunk-at"] = from.Serial + 1
		}
	}
	return waiting{made(p.t, next, values, signers...), n}
}

func (p *polity) publish(at *Chain, d waiting) {
	isRival := d.file.Proposal != "" && d.file.Rotation <= p.rotation // which the keys' records prevent
	if isRival || at.Publish(d.file) != nil {
		return
	}
	p.rotation = max(p.rotation, d.file.Rotation)
	if d.word > 0 {
		p.words[d.word].at, p.words[d.word].file = at, d.file
	}
}

// meet reports whether a node has got anything from a peer. One of 0.7.1 takes and gives only files of a higher rank.
func (p *polity) meet(node, peer *Chain) bool {
	before := node.Version()
	switch {
	case slices.Contains(p.old, node): // which believes a timer
		for next := peer.Next(node.Rank()); next != nil && node.take(parsed(p.t, string(next))) == nil; {
			next = peer.Next(node.Rank())
		}
	case slices.Contains(p.old, peer):
		mute := peer.Clone()
		mute.merged, mute.backing = nil, nil
		catchUp(node, mute)
	default:
		catchUp(node, peer)
	}
	if node.Rank() == peer.Rank() && !slices.Contains(p.old, node) && !slices.Contains(p.old, peer) {
		for n := 1; peer.Merged(n) != nil; n++ {
			if node.Take(peer.Merged(n)) == nil {
				p.mergers++
			}
		}
	}
	return node.Version() != before
}

func (p *polity) heal(nodes []*Chain) {
	for news := true; news; {
		news = false
		for _, i := range p.random.Perm(len(nodes) * len(nodes)) {
			news = p.meet(nodes[i/len(nodes)], nodes[i%len(nodes)]) || news
		}
	}
}

// check demands that each word stands where it was published, unless a rival's or a later one does, and its maker can learn that.
func (p *polity) check() {
	for n, w := range p.words {
		if w.at == nil {
			continue
		}
		has := modelSettings[w.setting].read(w.at.InForce())
		for earlier := n; earlier != 0; {
			if earlier = p.words[earlier].replaces; earlier == has {
				p.t.Fatalf("%s has gone back from publication %d to %d", modelSettings[w.setting].key, n, has)
			}
		}
		if told := w.at.InForce().Overrules(w.file); (told != nil) != (has != n) || p.words[has].at == nil {
			p.t.Fatalf("publication %d is in force, and the maker of %d is told: %v", has, n, told)
		}
	}
}

func (p *polity) run() {
	up := slices.Concat(p.old, p.nodes[:len(p.nodes)-1])
	for range 60 {
		switch at := oneOf(p.random, up[len(p.old):]); p.random.IntN(10) {
		case 0, 1, 2:
			p.publish(at, p.draft(at))
		case 3:
			p.drafts = append(p.drafts, p.draft(at))
		case 4:
			if last := len(p.drafts) - 1; last >= 0 {
				p.publish(at, p.drafts[last])
				p.drafts = p.drafts[:last]
			}
		case 5:
			before := at.Version()
			if *at = *restarted(p.t, p.first, at); at.Version() != before {
				p.t.Fatal("a restart has changed the settings")
			}
		default:
			p.meet(oneOf(p.random, up), oneOf(p.random, up))
		}
		p.check()
	}
	all := slices.Concat(p.old, p.nodes)
	p.heal(all)
	p.check()
	agreed := p.nodes[0].InForce()
	for _, node := range p.nodes {
		if node.InForce().Text != agreed.Text || node.Version() != agreed.Version() {
			p.t.Fatalf("nodes end with\n%s\nand\n%s", agreed.Text, node.InForce().Text)
		}
	}
	// The timer's next file has it all, even for nodes that read no other.
	p.publish(p.nodes[0], waiting{file: made(p.t, parsed(p.t, agreed.Text).Step, nil, p.secrets[agreed.Timers[0]])})
	p.heal(all)
	for _, node := range all {
		for _, s := range modelSettings {
			if s.read(node.Newest()) != s.read(agreed) || node.merged != nil {
				p.t.Fatalf("the file after\n%s\nis\n%s", agreed.Text, node.InForce().Text)
			}
		}
	}
}

func TestNoPublicationIsTakenBackInAnyHistory(t *testing.T) {
	first, mergers := "asmap = '0'\n"+trio.text(1, 100), 0
	for seed := range uint64(*randomHistories / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := &polity{t: t, random: rand.New(rand.NewPCG(seed, 1)), words: []word{{}}, secrets: map[string]key{trio.timer.public: trio.timer}, rotation: 1}
			p.first = oneOf(p.random, []string{first, signedBy(t, first, alice, bob)})
			for range 6 {
				p.nodes = append(p.nodes, chainOf(t, p.first))
			}
			p.old, p.nodes = p.nodes[:2], p.nodes[2:]
			p.run()
			mergers += min(p.mergers, 1)
		})
	}
	t.Logf("in %d histories a node needed a file of a lower rank from a peer", mergers)
}

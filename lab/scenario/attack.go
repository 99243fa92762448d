package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Placement says where attackers put their prefixes and identities.
type Placement string

// The placements. All but Even and Sectors put most identities in a few prefixes.
const (
	Random      Placement = "random"       // prefixes without honest nodes, anywhere
	EmptySlash8 Placement = "empty-slash8" // spread over /8s that hold no honest node
	Beside      Placement = "beside"       // in honest nodes' prefixes, in other /24s
	Even        Placement = "even"         // as Random, with equal numbers in each prefix
	Sectors     Placement = "sectors"      // as Even, in few sectors, where they match the honest prefixes in number
)

// Tactic is one way to lie. Without any, attackers answer every request at once
// and name only their own hosts.
type Tactic string

// The tactics. Drip, Flicker, QuitAhead, Trade and the pumps act only on the nodes that Attack.Victims picks.
const (
	Ghosts       Tactic = "ghosts"        // name addresses in empty IPv4 prefixes
	Ghosts6      Tactic = "ghosts6"       // name addresses in ever new IPv6 prefixes
	Poison       Tactic = "poison"        // name dead addresses in honest prefixes
	AimedPoison  Tactic = "aimed-poison"  // the same, beside a few nodes that are alone in their prefix
	Cannon       Tactic = "cannon"        // name one third party everywhere, and forge its address
	FalseReady   Tactic = "false-ready"   // give a newcomer a dead address in every honest prefix
	NeverReady   Tactic = "never-ready"   // claim for ever to be catching up
	Drip         Tactic = "drip"          // show a newcomer one more live prefix each second
	Flicker      Tactic = "flicker"       // all go silent together, and return
	Rekey        Tactic = "rekey"         // keep changing keys
	Replay       Tactic = "replay"        // send old, relayed and misaddressed answers and votes
	WrongAddress Tactic = "wrong-address" // lie about the address that a caller was seen at
	Neighbours   Tactic = "neighbours"    // crowd out honest nodes that share a hostile prefix
	Flatter      Tactic = "flatter"       // pretend to seat every node, so that each believes that it is sampled
	GhostPump    Tactic = "ghost-pump"    // feed a victim's crawl ghosts, among live baits if the dose is bold
	PoisonPump   Tactic = "poison-pump"   // the same with poison
	CannonPump   Tactic = "cannon-pump"   // the same with one third party
	Revolve      Tactic = "revolve"       // be forgotten while seated, and return as a newcomer
	Sulk         Tactic = "sulk"          // as seeds, answer a newcomer in turn, late in its first minute
	Dawdle       Tactic = "dawdle"        // hold answers back, so that all arrive at the same moments
	Echo         Tactic = "echo"          // name third parties that send every datagram back
	StealNonces  Tactic = "steal-nonces"  // answer in an honest node's name, with a nonce that has leaked
	FalseSerials Tactic = "false-serials" // claim and offer network files that are forged, junk or never come
	Trade        Tactic = "trade"         // give up a prefix that has just been drawn for a fresh one
	QuitAhead    Tactic = "quit-ahead"    // all go silent whenever they have been lucky
	Pounce       Tactic = "pounce"        // answer at once while lucky, and else as late as still counts
	Shortlist    Tactic = "shortlist"     // name themselves and just enough near, live hosts to meet the floor
	SlowLists    Tactic = "slow-lists"    // hold up the lists that a node which is catching up asks of honest ones
)

// Tactics returns every tactic.
func Tactics() []Tactic {
	return []Tactic{
		Ghosts, Ghosts6, Poison, AimedPoison, Cannon, FalseReady, NeverReady,
		Drip, Flicker, Rekey, Replay, WrongAddress, Neighbours, Flatter,
		GhostPump, PoisonPump, CannonPump, Revolve, Sulk, Dawdle, Echo, StealNonces, FalseSerials,
		Trade, QuitAhead, Pounce, Shortlist, SlowLists,
	}
}

// Dose says how many dead addresses a hostile list holds.
type Dose string

// The doses.
const (
	Bold  Dose = "bold"  // a tenth to all of a full list
	Sly   Dose = "sly"   // just too few for the list to be checked
	Mixed Dose = "mixed" // either, at random
)

// Attack is the [attack] table: what the attackers own and what they do.
type Attack struct {
	// PrefixShare is the share of live prefixes that hold attackers; 0 means none.
	PrefixShare float64 `toml:"prefix_share"`
	// IdentitiesPerNode is the number of fake identities for each honest node.
	IdentitiesPerNode float64 `toml:"identities_per_node"`
	// Placement says where the identities live.
	Placement Placement `toml:"placement"`
	// Flood is the hostile gossip delivered to a node, as a multiple of the honest.
	Flood float64 `toml:"flood"`
	// HostileSeeds is how many of a node's 8 seeds are attackers.
	HostileSeeds int `toml:"hostile_seeds"`

	// Start is when the attack begins. Until then the attackers behave well.
	Start Duration `toml:"start"`
	// Tactics are the lies that they tell.
	Tactics []Tactic `toml:"tactics"`
	// Dose applies to the tactics that name dead addresses.
	Dose Dose `toml:"dose"`
	// RekeyEvery is the life of a key under Rekey.
	RekeyEvery Duration `toml:"rekey_every"`
	// FlickerEvery is the length of each silence and each return under Flicker.
	FlickerEvery Duration `toml:"flicker_every"`
	// AnswerAfter is the least time for which every answer is held back.
	AnswerAfter Duration `toml:"answer_after"`
	// QuitFor is the length of each silence under QuitAhead.
	QuitFor Duration `toml:"quit_for"`
	// TradeShare is the share of their prefixes that they replace each minute under Trade.
	TradeShare float64 `toml:"trade_share"`
	// Padding is the share of the honest prefixes off the Shortlist for which it names a dead address.
	Padding float64 `toml:"padding"`
	// ListDelay is how much later honest lists come under SlowLists.
	ListDelay Duration `toml:"list_delay"`

	// Victims is the share of honest nodes that are singled out.
	Victims float64 `toml:"victims"`
	// VictimFlood replaces Flood at those nodes, if it is larger.
	VictimFlood float64 `toml:"victim_flood"`
	// VictimFloodFor ends VictimFlood this long after a node starts; 0 means never.
	VictimFloodFor Duration `toml:"victim_flood_for"`
	// ChallengeFlood is the hostile challenges that those nodes get, as a
	// multiple of the honest. Half come from forged sources.
	ChallengeFlood float64 `toml:"challenge_flood"`
	// PollFlood is the hostile queries that those nodes get, as a multiple of the mean node's honest ones.
	PollFlood float64 `toml:"poll_flood"`
}

// Uses reports whether a tactic is switched on.
func (a *Attack) Uses(t Tactic) bool { return slices.Contains(a.Tactics, t) }

// Pumps reports whether any tactic feeds lies to the victims' crawls.
func (a *Attack) Pumps() bool { return a.Uses(GhostPump) || a.Uses(PoisonPump) || a.Uses(CannonPump) }

// Shuns reports whether any tactic has attackers go silent toward their victims.
func (a *Attack) Shuns() bool { return a.Uses(Drip) || a.Uses(Flicker) || a.Uses(QuitAhead) }

// Sleepers returns how many of so many hostile prefixes hold only baits, and take no seat.
func (a *Attack) Sleepers(prefixes int) int {
	if a.Pumps() && a.Dose == Bold {
		return prefixes * 3 / 4
	}
	return 0
}

func defaultAttack() Attack {
	return Attack{
		PrefixShare: 0.10, IdentitiesPerNode: 4, Placement: Random, Flood: 100,
		Dose: Mixed, RekeyEvery: Duration{3 * time.Second}, FlickerEvery: Duration{45 * time.Second},
		QuitFor: Duration{20 * time.Second}, TradeShare: 0.1, ListDelay: Duration{1500 * time.Millisecond},
	}
}

func (a *Attack) validate() error {
	if err := errors.Join(
		within("attack.prefix_share", a.PrefixShare, 0, 0.9),
		within("attack.identities_per_node", a.IdentitiesPerNode, 0, 1000),
		within("attack.flood", a.Flood, 0, 10000),
		within("attack.hostile_seeds", a.HostileSeeds, 0, SeedsPerNode),
		within("attack.start", a.Start.Duration, 0, MaxDuration),
		oneOf("attack.dose", a.Dose, Bold, Sly, Mixed),
		within("attack.rekey_every", a.RekeyEvery.Duration, time.Second, MaxDuration),
		within("attack.flicker_every", a.FlickerEvery.Duration, time.Second, MaxDuration),
		within("attack.answer_after", a.AnswerAfter.Duration, 0, time.Minute),
		within("attack.quit_for", a.QuitFor.Duration, time.Second, MaxDuration),
		within("attack.trade_share", a.TradeShare, 0, 10),
		within("attack.padding", a.Padding, 0, 1),
		within("attack.list_delay", a.ListDelay.Duration, 0, 10*time.Second),
		within("attack.victims", a.Victims, 0, 1),
		within("attack.victim_flood", a.VictimFlood, 0, 10000),
		within("attack.victim_flood_for", a.VictimFloodFor.Duration, 0, MaxDuration),
		within("attack.challenge_flood", a.ChallengeFlood, 0, 10000),
		within("attack.poll_flood", a.PollFlood, 0, 10000),
	); err != nil {
		return err
	}
	if a.HostileSeeds > 0 && a.PrefixShare == 0 {
		return fmt.Errorf("attack.hostile_seeds is %d, but attack.prefix_share = 0 leaves no attackers", a.HostileSeeds)
	}
	for _, t := range a.Tactics {
		if err := oneOf("an entry of attack.tactics", t, Tactics()...); err != nil {
			return err
		}
	}
	if a.Victims == 0 && (a.VictimFlood > 0 || a.ChallengeFlood > 0 || a.PollFlood > 0 || a.Shuns() || a.Uses(Trade) || a.Pumps()) {
		return errors.New("attack.victims is 0, so victim_flood, challenge_flood, poll_flood, drip, flicker, quit-ahead, trade and the pumps would hit nobody")
	}
	return oneOf("attack.placement", a.Placement, Random, EmptySlash8, Beside, Even, Sectors)
}

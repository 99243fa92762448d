package adversary

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestFakesAgreeKeysCheatWithOldTagsAndLoseTheKeysWithTheirIDs(t *testing.T) {
	r := newRig(t, `attack = {tactics = ["replay", "rekey"], rekey_every = "1m"}`)
	fake, share, caller := r.plan.Fakes[0].Addr, seal.NewShare([32]byte{1}), seal.NewCaller(testNetwork)
	answers := r.tell(fake, wire.Packet{Kind: wire.Challenge, Host: fake, Share: share.Public})
	secret, opens := caller.Unbox(&answers[len(answers)-1].Packet, &share, fake)
	if !opens {
		t.Fatalf("the offer got %+v", answers)
	}
	tagsAt := func(now time.Duration) (right, wrong, relayed int) {
		r.now = now
		for i := range byte(100) {
			challenge := wire.Packet{Kind: wire.Challenge, Short: true, Nonce: wire.Nonce{i}, Host: fake, Ticket: seal.TicketOf(share.Public)}
			for _, s := range r.tell(fake, challenge) {
				switch {
				case !s.Short || s.from != fake || s.delay > cheatLead:
				case s.Kind == wire.Challenge && s.Ticket == challenge.Ticket:
					relayed++
				case caller.HasTag(&s.Packet, &secret, fake):
					right++
				default:
					wrong++
				}
			}
		}
		return right, wrong, relayed
	}
	if right, wrong, relayed := tagsAt(0); right != 100 || wrong == 0 || relayed == 0 {
		t.Errorf("%d right tags, %d wrong ones, and %d relayed challenges", right, wrong, relayed)
	}
	if right, _, _ := tagsAt(time.Minute); right > 0 {
		t.Errorf("%d right tags under a new ID", right)
	}
}

package poll

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestPatientClientsThatTurnHastyAreBoundedToo(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	request := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: time.Millisecond, Changed: func() {}}
	sent := w.capture()
	for range 1000 {
		request.Reserve = &Reserve{patient: true}
		if p, err := w.caller.Start(w.now, request); err == nil {
			w.caller.Cancel(p)
		}
	}
	if want := mostAbandoned + 2*mostReserves*reserveBurst; len(*sent) < want || len(*sent) > want+3*request.Places {
		t.Errorf("%d queries were sent at once, want about %d", len(*sent), want)
	}
}

func TestEverNewProcessesAreBoundedToo(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	request := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: time.Millisecond, Changed: func() {}}
	sent := w.capture()
	for range 1000 {
		request.Reserve, request.Process = new(Reserve), new(Reserve)
		if p, err := w.caller.Start(w.now, request); err == nil {
			w.caller.Cancel(p)
		}
	}
	if want := mostAbandoned + 2*mostReserves*reserveBurst; len(*sent) < want || len(*sent) > want+3*request.Places {
		t.Errorf("%d queries were sent at once, want about %d", len(*sent), want)
	}
}

func askHastily(all *reserves, now time.Duration, r *Reserve, places int) (granted bool) {
	r.hasty = true
	if granted = all.has(now, r, places); granted {
		all.spend(now, r, places)
	}
	(&Request{Reserve: r, Places: places}).noteDemand(now)
	return granted
}

// Each of 300 hasty clients asks twice a second, and so for less than the voter.
func TestHundredsOfSlowHastyClientsShutOutAVoterThatLooksHasty(t *testing.T) {
	const crowd, places = 300, 20
	var all reserves
	var voter Reserve
	clients, refused := make([]Reserve, crowd), 0
	for n := range 2 * crowd * 20 {
		now := time.Duration(n) * time.Second / (2 * crowd)
		askHastily(&all, now, &clients[n%crowd], places)
		if n%(crowd/2) == 0 && !askHastily(&all, now, &voter, places) {
			refused++
		}
	}
	knownbug.Shows(t, "many-hasty-processes", refused > 0, "%d of its 80 polls are refused", refused)
}

// Forty hasty clients ask in turn, and a voter that looks hasty too asks four times a second.
func TestHastyClientsGetTheCommonAllowanceAndTheModestComeFirst(t *testing.T) {
	const ms, seconds, rate = time.Millisecond, 60, mostReserves * reserveRate
	for places, gaps := range map[int][]time.Duration{5: {ms}, 20: {ms, 2 * ms, 4 * ms}, 100: {ms, 25 * ms}, 101: {ms}, 400: {ms, 50 * ms}, 1000: {ms, 125 * ms}} {
		for _, gap := range gaps {
			var all reserves
			clients, granted, refused := make([]Reserve, 41), 0, 0
			ask := func(now time.Duration, r *Reserve, places int) bool {
				has := askHastily(&all, now, r, places)
				if has {
					granted += places
				}
				return has
			}
			for now := time.Duration(0); now < seconds*time.Second; now += ms {
				if now%gap == 0 {
					ask(now, &clients[now/gap%40], places)
				}
				if now%(250*ms) == 0 && !ask(now, &clients[40], 20) && now > 2*time.Second {
					refused++
				}
			}
			if granted > rate*seconds+2*places+keptForNew || granted < rate*seconds*4/5 || refused > 0 {
				t.Errorf("%d every %v: %d places a second, and %d polls of the voter refused", places, gap, granted/seconds, refused)
			}
		}
	}
}

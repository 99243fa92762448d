package descriptors

import "testing"

func TestTheSharesLeaveTheNodeItsOwn(t *testing.T) {
	for limit := 80; limit <= 1<<20; limit += 1 + limit/64 {
		if s := share(limit); s.API+s.Scrapers+s.ScrapersWaiting+s.Queues > limit-reserved {
			t.Fatalf("of %d files, %+v", limit, s)
		}
	}
}

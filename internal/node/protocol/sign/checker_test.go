package sign

import "testing"

// emptyIsGood accepts the claims that have no message, and counts its batches.
type emptyIsGood struct {
	Scheme
	batches int
}

func (s *emptyIsGood) Verify(claims []Signed) {
	s.batches++
	for i := range claims {
		claims[i].Valid = claims[i].Message == nil
	}
}

func TestBatchesFollowTheShareOfLies(t *testing.T) {
	var checker Checker
	var scheme emptyIsGood
	seen := 0
	for _, phase := range []struct{ badEvery, batches int }{{1 << 30, 1}, {60, 2}, {8, 16}, {1, 16}, {1 << 30, 1}} {
		for range 200 {
			claims := make([]Signed, 16)
			for i := range claims {
				if seen++; seen%phase.badEvery == 0 {
					claims[i] = Signed{Message: []byte("lie"), Valid: true}
				}
			}
			scheme.batches = 0
			checker.Verify(&scheme, claims)
			for i, c := range claims {
				if c.Valid != (c.Message == nil) {
					t.Fatalf("claim %d was not checked", i)
				}
			}
		}
		if scheme.batches != phase.batches {
			t.Errorf("one lie in %d: %d batches, want %d", phase.badEvery, scheme.batches, phase.batches)
		}
	}
}

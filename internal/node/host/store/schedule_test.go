package store

import (
	"slices"
	"testing"
	"time"
)

func TestSavesStartWithServiceAndSlowDown(t *testing.T) {
	var s Schedule
	var saves []int
	for second := range 600 {
		if s.Due(time.Duration(second)*time.Second, second >= 40 && second < 100) {
			saves = append(saves, second)
		}
	}
	if want := []int{30, 40, 70, 100, 130, 250, 370, 490}; !slices.Equal(saves, want) {
		t.Fatalf("saved at %v, want %v", saves, want)
	}
}

// After reset-reach the disk holds no usual size until then.
func TestServingAgainIsSavedAtOnce(t *testing.T) {
	var s Schedule
	var saves []int
	for second := range 340 {
		if s.Due(time.Duration(second)*time.Second, second < 250 || second >= 300) && second >= 250 {
			saves = append(saves, second)
		}
	}
	if want := []int{250, 300, 330}; !slices.Equal(saves, want) {
		t.Fatalf("saved at %v, want %v", saves, want)
	}
}

package netfile

import (
	"strings"
	"testing"
	"time"
)

func TestADateIsTheSameTimeHoweverItIsWrittenAndNeedsAZone(t *testing.T) {
	const want = "2027-01-04T03:00:00Z"
	for _, text := range []string{want, "2027-01-04T04:00:00+01:00", "2027-01-03T22:00:00.5-05:00"} {
		if f, err := Parse([]byte("confirmed = '" + text + "'\n")); err != nil || f.Confirmed.Time().Format(time.RFC3339) != want {
			t.Errorf("%s gives %+v, %v", text, f, err)
		}
	}
	for _, text := range []string{"2027-01-04", "2027-01-04T03:00:00", "20270104", "today"} {
		if _, err := Parse([]byte("confirmed = '" + text + "'\n")); err == nil || !strings.Contains(err.Error(), "with its zone") {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

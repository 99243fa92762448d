package netfile

import (
	"fmt"
	"time"
)

// Date is a time in a network's file, in the form of RFC 3339, or empty.
type Date string

// DateOf rounds a time down to the second.
func DateOf(t time.Time) Date { return Date(t.UTC().Format(time.RFC3339)) }

// Time returns the zero time for no date.
func (d Date) Time() time.Time {
	t, _ := time.Parse(time.RFC3339, string(d)) // Parse has refused a file with a malformed one
	return t.UTC()
}

// check demands a zone, since nodes all over the world must read the same time.
func (d Date) check(key string) error {
	if d != "" && d.Time().IsZero() {
		return fmt.Errorf("%s %q: must be a time with its zone, such as \"2027-01-04T03:00:00Z\"", key, d)
	}
	return nil
}

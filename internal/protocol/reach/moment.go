package reach

import "time"

// Moment is when something happened, by both clocks. The two are never added up, so a wall
// clock that is wrong at one start leaves no trace in what the node has kept from before.
type Moment struct {
	// Ago is for how long the node has run since. That bounds the true age from below.
	Ago time.Duration
	// Date is in Unix seconds. It is zero during the run in which the moment lies, since the clock may yet be set right.
	Date int64
}

// at returns the moment's date, if it is now wall.
func (m Moment) at(wall time.Time) time.Time {
	latest := wall.Add(-m.Ago)
	if saved := time.Unix(m.Date, 0); m.Date != 0 && saved.Before(latest) {
		return saved
	}
	return latest
}

// dated returns the moment as it is saved.
func (m Moment) dated(wall time.Time) Moment {
	if m.Date == 0 {
		m.Date = m.at(wall).Unix()
	}
	return m
}

package peersample

import (
	"encoding/json"
	"strconv"
	"time"
)

// MarshalJSON writes durations as the API does, such as "12.5s".
func (s Status) MarshalJSON() ([]byte, error) {
	type fields Status
	text := struct {
		fields
		Uptime       seconds  `json:"uptime"`
		For          seconds  `json:"stateAge"`
		LastStep     seconds  `json:"lastStepAge"`
		LastSeated   *seconds `json:"lastSeatedAge,omitzero"`
		LastStranger *seconds `json:"lastStrangerAge,omitzero"`
	}{fields: fields(s), Uptime: seconds(s.Uptime), For: seconds(s.For), LastStep: seconds(s.LastStep)}
	if s.Seated {
		text.LastSeated = new(seconds(s.LastSeated))
	}
	if s.HadStranger {
		text.LastStranger = new(seconds(s.LastStranger))
	}
	return json.Marshal(text)
}

type seconds time.Duration

func (s seconds) MarshalText() ([]byte, error) {
	milliseconds := time.Duration(s).Round(time.Millisecond).Milliseconds()
	return append(strconv.AppendFloat(nil, float64(milliseconds)/1000, 'f', -1, 64), 's'), nil
}

// MarshalJSON writes a list of "ipv4" and "ipv6".
func (f Families) MarshalJSON() ([]byte, error) {
	names := []string{}
	if f.IPv4 {
		names = append(names, "ipv4")
	}
	if f.IPv6 {
		names = append(names, "ipv6")
	}
	return json.Marshal(names)
}

// MarshalJSON writes one flat object.
func (c Counters) MarshalJSON() ([]byte, error) {
	type fields Counters
	return json.Marshal(struct {
		fields
		PollCounters
	}{fields(c), c.Polling})
}

// MarshalText writes the key in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// MarshalText writes the key in hexadecimal.
func (k ServiceKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

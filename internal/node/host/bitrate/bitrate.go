// Package bitrate reads the rate of a link, as providers, speed tests and traffic shapers write it.
package bitrate

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

// Rates are from least to most bits a second. A node's own draws take about least.
const least, most = 64e3, 1e12

var (
	// form is a number, a multiple, a unit, and "per second" in any of its spellings.
	form      = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?|\.\d+)\pZ*([kmg]i?)?(bits?|bytes?|b)(/s|/sec|ps)?$`)
	multiples = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30}
)

// Parse returns the bytes a second of a rate such as "1.5 Mbit/s", "800kbps" or "120 kB/s". Empty text and "auto" give zero.
func Parse(text string) (bytesPerSecond float64, _ error) {
	if text = strings.TrimSpace(text); text == "" || strings.EqualFold(text, "auto") {
		return 0, nil
	}
	parts := form.FindStringSubmatch(text)
	if parts == nil {
		return 0, errors.New(`want a number and a unit, such as "1.5 Mbit/s", "800 kbit/s" or "100 kB/s", or "auto"`)
	}
	number, _ := strconv.ParseFloat(parts[1], 64) // one that overflows is infinite, and is refused below
	unit, perSecond := parts[3], parts[4]
	bits := number * multiples[strings.ToLower(parts[2])]
	switch {
	case unit == "B" && perSecond != strings.ToLower(perSecond), len(unit) == 1 && perSecond == "":
		return 0, errors.New(`that could be bits or bytes: spell the unit out, as in "Mbit/s" or "Mbyte/s"`)
	case unit == "B", strings.HasPrefix(strings.ToLower(unit), "byte"):
		bits *= 8
	}
	if bits < least || bits > most {
		return 0, errors.New("must be from 64 kbit/s, which a node needs for itself, to 1000 Gbit/s")
	}
	return bits / 8, nil
}

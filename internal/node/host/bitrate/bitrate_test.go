package bitrate

import (
	"strings"
	"testing"
)

func TestRatesAreReadAsPeopleWriteThem(t *testing.T) {
	for text, bits := range map[string]float64{
		"": 0, " Auto ": 0, "1 Mbit/s": 1e6, "1.5Mbps": 1.5e6, "800kbit": 8e5, "800 Kb/s": 8e5, "2 mbps": 2e6, "9.4 Mbits/sec": 9.4e6,
		"1 MBit/s": 1e6, "2 MBIT/S": 2e6, ".5\u00a0Mbit/s": 5e5, "100 kB/s": 8e5, "1 MBps": 8e6, "1 MiB/s": 8 << 20, "1 Mbyte/s": 8e6,
		"64000 bps": 64e3, "010 Gbit/s\n": 1e10,
	} {
		if got, err := Parse(text); err != nil || 8*got != bits {
			t.Errorf("%q gives %v bits a second and %v, want %v", text, 8*got, err, bits)
		}
	}
}

func TestAnUnclearRateIsRefused(t *testing.T) {
	for want, texts := range map[string][]string{
		"a number and a unit": {"1000000", "0", "1M", "fast", "1,5 Mbit/s", "-1 Mbit/s", "1e6 bit/s", "NaN Mbit/s", "50/10 Mbit/s", "1 Mbit/h"},
		"bits or bytes":       {"10 MBPS", "1 MB/S", "10 MB", "10mb"},
		"from 64 kbit/s":      {"0 Mbit/s", "1 kbit/s", "2000 Gbit/s", strings.Repeat("9", 400) + " bit/s"},
	} {
		for _, text := range texts {
			if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q gives %v, want %q", text, err, want)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("1.5 Mbit/s")
	f.Fuzz(func(t *testing.T, text string) {
		if rate, err := Parse(text); rate != 0 && (err != nil || !(8*rate >= least && 8*rate <= most)) {
			t.Errorf("%q gives %v and %v", text, rate, err)
		}
	})
}

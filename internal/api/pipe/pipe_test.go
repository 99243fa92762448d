package pipe

import (
	"bytes"
	"testing"
)

// verbatim is a codec of byte slices.
type verbatim struct{ Codec }

func (verbatim) MarshalAppend(b []byte, message any) ([]byte, error) {
	return append(b, message.([]byte)...), nil
}

// Whatever is read as a frame is within the limit, and is written again as it came.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{"\x00\x00\x00\x00\x02hi", "\x01\x00\x00\x00\x00", "\x00\x00\x00\x00\x09too large", "\x00\xff\xff\xff\xff", "\x00\x00\x00\x00\x03no"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 8
		message, failed, err := Read(bytes.NewReader(data), nil, limit)
		if err != nil {
			return
		}
		again, err := Append(nil, verbatim{}, message, failed)
		if err != nil || len(message) > limit || failed != (data[0] != 0) || !bytes.HasPrefix(data[1:], again[1:]) {
			t.Errorf("%q was read as %q, %v", data, again, err)
		}
	})
}

// The release before goes by the length alone.
func TestPaceIsReadAsItWasWritten(t *testing.T) {
	for _, p := range []Ask{{}, {WantsMore: true}, {Missed: 3}, {Missed: 2, WantsMore: true}} {
		message := AppendAsk(nil, p)[headerSize:]
		if got := ParseAsk(message); got != p || len(message)/32 != p.Missed || len(message)%32 == 0 != p.WantsMore {
			t.Errorf("%+v takes %d bytes, and is read as %+v", p, len(message), got)
		}
	}
}

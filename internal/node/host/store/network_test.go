package store

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var sampleFiles = NetworkFiles{wire.Edition{Serial: 7, Digest: [16]byte{1, 2}}, [][]byte{[]byte("a change of keys"), []byte("the newest")}}

func savedFiles(t testing.TB, saved NetworkFiles) files {
	d := newFrailDisk(files{}, -1)
	if err := storeOn(d).SaveNetworkFiles(saved); err != nil {
		t.Fatal(err)
	}
	return d.durable
}

func TestNetworkFilesAreOldOrNewAfterACrashAtEveryStep(t *testing.T) {
	newer := NetworkFiles{wire.Edition{Serial: 8}, [][]byte{[]byte("newer")}}
	for steps, saved := 0, false; !saved; steps++ {
		d := newFrailDisk(savedFiles(t, sampleFiles), steps)
		saved = storeOn(d).SaveNetworkFiles(newer) == nil
		for _, left := range d.outcomes() {
			got := must(storeOn(newFrailDisk(left, -1)).LoadNetworkFiles())
			if !reflect.DeepEqual(got, newer) && (saved || !reflect.DeepEqual(got, sampleFiles)) {
				t.Fatalf("after %d steps (saved: %v) the files are %+v", steps, saved, got)
			}
		}
	}
}

// The frame's checksum is made to fit, so that the fuzzer gets to the body.
func FuzzNetworkFiles(f *testing.F) {
	body, _, _ := openFrame(networkMagic, networkFormat, savedFiles(f, sampleFiles)[networkName])
	f.Add(body)
	f.Add(body[:len(body)-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		file := endFrame(append(startFrame(networkMagic, networkFormat, len(body)), body...))
		read, err := decodeNetworkFiles(file)
		if err == nil && !bytes.Equal(savedFiles(t, read)[networkName], file) {
			t.Fatalf("%x is not written as it was read", file)
		}
	})
}

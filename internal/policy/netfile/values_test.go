package netfile

import (
	"fmt"
	"slices"
	"testing"
)

func TestAFileThatGivesAKeyTwiceOpensOnlyFromTheDiskAndIsEditedAsItIsRead(t *testing.T) {
	local := trio.text(1, 100)
	for _, name := range []string{"Timers", "TIMERS", `"tİmers"`, `'Timers'`} {
		text := signRaw(t, Heading+trio.text(2, 100)+fmt.Sprintf("%s = [%q]\n", name, trio.timer.public), trio.timer)
		wantError(t, chainOf(t, local).Take([]byte(text)), "given twice")
		wantError(t, chainOf(t, local).Publish(parsed(t, text)), "given twice")
		stored := NewChain(parsed(t, local), false, [][]byte{[]byte(text)})
		wantSerial(t, stored, 2)
		next, err := Edit([]byte(text), map[string]any{"timers": []string{dave.public}})
		if err != nil || !slices.Equal(parsed(t, string(next)).Timers, []string{dave.public}) {
			t.Errorf("replacing the timer gave %v:\n%s", err, next)
		}
	}
}

func TestEveryChangeOfKeysIsMarkedForReleasesThatKnowNoRotation(t *testing.T) {
	if at := parsed(t, trio.text(4, 100)).Rotate(Keys{}, proposer.public)["publishers-at"]; at != int64(5) {
		t.Errorf("publishers-at is %v", at)
	}
}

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

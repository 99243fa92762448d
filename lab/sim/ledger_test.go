package sim

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

// ledgerRows returns the numbers of the rows that begin with a name.
func ledgerRows(t *testing.T, ledger, name string) (rows []counts) {
	t.Helper()
	for line := range strings.Lines(ledger) {
		if !strings.HasPrefix(line, name) {
			continue
		}
		var row counts
		for i, field := range strings.Fields(line[ledgerNameWidth:])[:columns] {
			var err error
			if row[i], err = strconv.ParseFloat(field, 64); err != nil {
				t.Fatalf("%v in %q", err, line)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func TestTheLedgerAddsUpAndDoesNotDependOnTheWorkers(t *testing.T) {
	t.Parallel()
	p := builtin(t, "flood-10", 100, 30*time.Second)
	var alone, shared strings.Builder
	simulate(t, p, Options{Workers: 1, Ledger: &alone})
	simulate(t, p, Options{Workers: 3, Ledger: &shared})
	if alone.String() != shared.String() {
		t.Fatalf("one worker printed %s\nand three printed %s", &alone, &shared)
	}
	spans := ledgerRows(t, alone.String(), "from")
	if len(spans) != 6 || len(ledgerRows(t, alone.String(), "cold_start")) != 1 {
		t.Fatalf("want six spans and a cold start: %s", &alone)
	}
	var sum counts
	for i := range spans {
		sum.add(&spans[i])
	}
	// What honest nodes receive, others have sent; and a tenth goes to attackers.
	if got := sum[gotChallenge] / sum[sentChallenge]; got < 0.5 || got > 0.95 {
		t.Errorf("%.0f%% of the challenges reached honest nodes: %s", 100*got, &alone)
	}
	if sum[gotHostile] < 8*sum[gotGossip] || sum[gotAll] <= sum[gotHostile] {
		t.Errorf("the tenfold flood is missing: %s", &alone)
	}
}

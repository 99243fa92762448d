package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/internal/node/report/census/display"
)

// compare needs no daemon.
func (f *censusFlags) compare(out io.Writer, paths []string) error {
	if f.asmap != "" || f.html != "" {
		return errors.New("--asmap and --html are for one node's census, and can't be given with saved files")
	}
	reports, err := readCensuses(paths)
	if err != nil {
		return err
	}
	comparison, err := census.Compare(reports)
	if err != nil {
		return err
	}
	if f.json {
		return printIndented(out, comparison)
	}
	return display.Comparison(out, &comparison)
}

func readCensuses(paths []string) ([]census.Named, error) {
	reports := make([]census.Named, len(paths))
	for i, path := range paths {
		reports[i].Name = path
		if err := readCensus(path, &reports[i].Report); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return reports, nil
}

func readCensus(path string, report *census.Report) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, report); err != nil {
		return fmt.Errorf("this is not the whole output of peersample census --json: %w", err)
	}
	return nil
}

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/asmap"
	"github.com/tessellate/peersample/internal/census"
	"github.com/tessellate/peersample/internal/census/display"
)

type censusFlags struct {
	asmap, html string
	json        bool
}

func newCensus() *cobra.Command {
	var f censusFlags
	cmd := &cobra.Command{
		Use:   "census",
		Short: "Show how many prefixes are live, who holds them, and the floor to publish",
		Long: "Show how many prefixes are live, who holds them, what has appeared lately, and the floor to publish.\n" +
			"It counts only what has answered this node. Each error is that of a 95% interval.",
		Example: "  peersample census --asmap asmap.dat --html census.html",
	}
	cmd.Flags().StringVar(&f.asmap, "asmap", "", "name the holders by AS with this map `FILE`; it does not change what the node samples")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON instead of a table")
	cmd.Flags().StringVar(&f.html, "html", "", "also write a page with plots to this `FILE`")
	return calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		report, err := c.Census(ctx)
		if err != nil {
			return err
		}
		return f.present(cmd.OutOrStdout(), &report)
	})
}

func (f *censusFlags) present(out io.Writer, report *census.Report) error {
	if f.asmap != "" {
		m, err := asmap.Load(f.asmap)
		if err != nil {
			return err
		}
		report.ApplyMap(m.Lookup)
	}
	if f.html != "" {
		var page bytes.Buffer
		if err := display.Page(&page, report, time.Now()); err != nil {
			return err
		}
		if err := os.WriteFile(f.html, page.Bytes(), 0o644); err != nil { //nolint:gosec // the page is for publishing
			return fmt.Errorf("--html: %w", err)
		}
	}
	if !f.json {
		return display.Table(out, report)
	}
	// A list with no entry is [], not null.
	report.TopAS, report.TopBlocks = append([]census.Holder{}, report.TopAS...), append([]census.Holder{}, report.TopBlocks...)
	report.History = append([]census.Reading{}, report.History...)
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}

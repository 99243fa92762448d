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
	"github.com/tessellate/peersample/internal/api/statustext"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/internal/node/report/census/display"
)

type censusFlags struct {
	asmap, html string
	json        bool
}

func newCensus() *cobra.Command {
	var f censusFlags
	cmd := &cobra.Command{
		Use:   "census [SAVED.json SAVED.json...]",
		Short: "Show how many prefixes are live, who holds them, and what to publish",
		Long: "Show how many prefixes are live, who holds them, which of the network's files they have, and what to publish.\n" +
			"It counts only what answers this node, and works while the node refuses. Each error is that of a 95% interval.\n" +
			"Given the saved --json output of several nodes, it compares those instead, to tell a loss from a split.",
		Example: "  peersample census --asmap asmap.dat --html census.html\n  peersample census berlin.json lima.json seoul.json",
		Args:    cobra.ArbitraryArgs,
	}
	cmd.Flags().StringVar(&f.asmap, "asmap", "", "name the holders by AS with this map `FILE`; it does not change what the node samples")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON instead of a table")
	cmd.Flags().StringVar(&f.html, "html", "", "also write a page with plots to this `FILE`")
	return calling(cmd, func(ctx context.Context, c *client.Client, paths []string) error {
		if len(paths) > 0 {
			return f.compare(cmd.OutOrStdout(), paths)
		}
		report, err := c.Census(ctx)
		if err != nil {
			return err
		}
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		return f.present(cmd.OutOrStdout(), &report, statustext.Senders(status)...)
	})
}

func (f *censusFlags) present(out io.Writer, report *census.Report, senders ...string) error {
	if f.asmap != "" {
		m, err := asmap.Load(f.asmap)
		if err != nil {
			return err
		}
		report.ApplyMap(m.Lookup)
	}
	if f.html != "" {
		var page bytes.Buffer
		if err := display.Page(&page, report, time.Now(), senders...); err != nil {
			return err
		}
		if err := os.WriteFile(f.html, page.Bytes(), 0o644); err != nil { //nolint:gosec // the page is for publishing
			return fmt.Errorf("--html: %w", err)
		}
	}
	if !f.json {
		return display.Table(out, report)
	}
	return printIndented(out, report)
}

func printIndented(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

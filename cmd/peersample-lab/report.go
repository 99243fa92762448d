package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/report"
)

func newReportCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "report DIR... --out DIR",
		Short: "Merge the hosts' results and judge the whole run",
		Long:  "Judge the parts that the host command wrote, found in and below each DIR.\nA host whose part is missing is named, and makes the exit status 2.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			summary, err := report.Merge(dirs, out)
			if err != nil {
				return err
			}
			return conclude(cmd, summary, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", defaultOut, "`directory` for the merged results")
	addMeasuresFlag(cmd)
	return cmd
}

const measuresFlag = "measures"

func addMeasuresFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(measuresFlag, false, "also print what starts cost, the stated reach, and how independent rounds are")
}

// conclude prints a summary that was written to out, and returns the error that
// stands for its exit status.
func conclude(cmd *cobra.Command, summary *check.Summary, out string) error {
	if measures, _ := cmd.Flags().GetBool(measuresFlag); measures { // every caller has the flag
		summary.PrintMeasures(cmd.OutOrStdout())
		fmt.Fprintln(cmd.OutOrStdout())
	}
	summary.Time.Print(cmd.OutOrStdout())
	summary.Print(cmd.OutOrStdout())
	fmt.Fprintln(cmd.OutOrStdout(), "report:", filepath.Join(out, "report.html"))
	switch summary.ExitStatus() {
	case 0:
		return nil
	case 1:
		return errBroken
	}
	return errors.New("the run is incomplete")
}

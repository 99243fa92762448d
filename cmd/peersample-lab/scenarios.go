package main

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/lab/scenario"
)

func newScenariosCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "scenarios",
		Short: "List the built-in scenarios",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tNODES\tDURATION\tABOUT")
			for _, name := range scenario.Builtins() {
				s, err := scenario.Load(name, scenario.Overrides{})
				if err != nil {
					return err
				}
				fmt.Fprintf(table, "%s\t%d\t%v\t%s\n", name, s.Nodes, s.Duration, s.About)
			}
			return table.Flush()
		},
	}
}

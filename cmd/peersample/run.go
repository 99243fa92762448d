package main

import (
	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/internal/daemon"
)

func newRun() *cobra.Command {
	var s settings
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Join a network and serve samples on the local API",
		Long: "Join a network and serve samples on the local API, until SIGINT or SIGTERM.\n\n" +
			"Each flag is also a key of the config file, where --seed is the list \"seeds\".\n" +
			"Flags override files, and a later file overrides an earlier one.",
		Example: "  peersample run --config tessellate.toml --service-port 9651\n" +
			"  peersample run --network test --private --listen 127.2.0.1:7946 --seed 127.1.0.1:7946 --state node2",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.readFiles(cmd.Flags()); err != nil {
				return err
			}
			options, err := s.options(cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return daemon.Run(untilSignal(cmd.Context()), options)
		},
	}
	s.bind(cmd.Flags())
	return cmd
}

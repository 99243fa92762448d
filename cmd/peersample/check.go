package main

import (
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/enforce"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

func newCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "check",
		Short:             "Check the settings of run, and print them merged",
		Long:              "Check the settings that run would take, and print them merged, as TOML. It starts nothing.\nGiven no settings, it checks those of the packaged service.\n\n" + sourcesHelp,
		Example:           "  peersample check --network-file tessellate.toml",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	quiet := cmd.Flags().BoolP("quiet", "q", false, "print only what is wrong")
	from := newSources(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if from.meansService() {
			if err := from.becomeService(); err != nil {
				return err
			}
		}
		config, err := from.load()
		if err != nil {
			return err
		}
		if err := checkMaps(&config.daemon.Node); err != nil {
			return err
		}
		for _, name := range strayVariables() {
			cmd.PrintErrf("peersample: ignoring %s, which is no setting\n", name)
		}
		if err := policy.DoubtLeast(config.settings.MinPrefixes); err != nil {
			cmd.PrintErrln("peersample:", err)
		}
		if err := checkSignatures(cmd, &config.daemon.Node); err != nil {
			return fmt.Errorf("network file: %w", err)
		}
		if err := store.CheckReadable(config.settings.State); err != nil {
			return err
		}
		if *quiet {
			return nil
		}
		noteKept(cmd, &config.daemon.Node)
		cmd.PrintErrln("peersample: with this floor", policy.Needs(config.settings.MinPrefixes))
		return toml.NewEncoder(cmd.OutOrStdout()).Encode(config.settings)
	}
	return cmd
}

// checkMaps reads the files that loading the settings does not open.
func checkMaps(node *peersample.Config) error {
	f, _ := netfile.Parse(node.NetworkFile) // as Config.Validate has done
	local := policy.Local{File: f, Counting: policy.Counting{Named: node.ASMapSHA256}}
	return enforce.Maps{Current: node.ASMap, Next: node.NextASMap, Census: node.CensusASMap}.Read(&local)(time.Now())
}

// noteKept says if the node would go by a newer file than its local one.
func noteKept(cmd *cobra.Command, node *peersample.Config) {
	f, _ := netfile.Parse(node.NetworkFile) // as checkSignatures has done
	local := policy.Local{File: f, IgnorePublishers: node.IgnorePublishers}
	local.Rules.Private = node.Private
	if kept := local.Chain(store.KeptFiles(node.StateDir), time.Now).InForce(); kept.Version() != f.Version() {
		cmd.PrintErrf("peersample: the state directory has serial %d, with min-prefixes %d, and the node would go by that file\n", kept.Serial, kept.At(time.Now()).Floor())
	}
}

// checkSignatures refuses a file from which the node would not start, and warns of one that peers may not take.
func checkSignatures(cmd *cobra.Command, node *peersample.Config) error {
	f, err := netfile.Parse(node.NetworkFile)
	if err != nil {
		return err
	}
	if f.Signed != nil && f.Signatures() < f.Needed() {
		cmd.PrintErrf("peersample: %d of the file's publishers have signed it, and it asks for %d: unless it is signed by earlier ones, "+
			"it is cut short or not fully signed, and peers will not take it from this node\n", f.Signatures(), f.Needed())
	}
	return f.CheckInstall(store.KeptFiles(node.StateDir))
}

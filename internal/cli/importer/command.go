package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Command returns "cairnctl import".
func Command() *cobra.Command {
	var o Options
	cmd := &cobra.Command{
		Use:   "import FILE DIR",
		Short: "Make a network folder from GraphML, GML, ONOS links or NetBox cables",
		Long: `Import writes DIR/switches.csv and DIR/links.csv from another tool's topology,
and says what it left out or derived. It tells the format from the content.
A FILE of - is standard input. Earlier files in DIR are kept under numbered names.`,
		Example: "  cairnctl import backbone.graphml net\n  cairnctl import cables.csv net",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := o.importFile(args[0], cmd.InOrStdin())
			if err != nil {
				return err
			}
			return store(result, args[1], cmd.OutOrStdout())
		},
	}
	cmd.Flags().BoolVar(&o.HigherCost, "higher-cost", false, "give a link whose two directions differ in cost the higher one")
	cmd.Flags().BoolVar(&o.ByNames, "by-names", false, "leave out the NetBox cables whose names suggest a console, power or a patch panel")
	return cmd
}

func (o Options) importFile(path string, stdin io.Reader) (*Result, error) {
	if path == "-" {
		return o.Import(stdin, "standard input")
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	if info, err := f.Stat(); err == nil && info.Size() > MaxFileSize {
		return nil, fmt.Errorf("%s: %w", path, errTooLarge)
	}
	return o.Import(f, path)
}

func store(result *Result, dir string, out io.Writer) error {
	n := result.Network
	lines := append([]string{fmt.Sprintf("wrote %s from %s: %d switches, %d links", dir, result.Format, len(n.Switches), len(n.Links))}, result.Notes...)
	files := []string{netfile.SwitchesFile, netfile.LinksFile}
	if len(n.Policies) > 0 {
		files = append(files, netfile.PoliciesFile)
	}
	for _, file := range files {
		kept, err := backUp(filepath.Join(dir, file))
		if err != nil {
			return err
		}
		if kept != "" {
			lines = append(lines, fmt.Sprintf("the earlier %s is kept as %s", file, kept))
		}
	}
	if err := netfile.Disown(dir); err != nil {
		return err
	}
	if err := netfile.WriteTopology(dir, n); err != nil {
		return err
	}
	if len(n.Policies) > 0 {
		if err := netfile.WritePolicies(dir, n); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(out, strings.Join(lines, "\n  "))
	return err
}

// backUp copies the file at path, whose roles and regions may have been edited
// by hand, to the first free numbered name. It returns "" if there is no file.
func backUp(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for number := 1; err == nil; number++ {
		kept := fmt.Sprintf("%s.%d.bak", path, number)
		if _, err = os.Lstat(kept); errors.Is(err, fs.ErrNotExist) {
			return kept, os.WriteFile(kept, content, 0o644)
		}
	}
	return "", err
}

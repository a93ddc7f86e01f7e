package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// once is a flag that takes one value. Left to itself, the last of several would win without a word.
type once struct {
	pflag.Value
	given bool
}

func (o *once) Set(text string) error {
	before := o.String()
	if err := o.Value.Set(text); err != nil {
		return err
	}
	if o.given && o.String() != before {
		return fmt.Errorf("the flag was already given as %q; keep one", before)
	}
	o.given = true
	return nil
}

// refuseSecondValues has commands, and those under them, refuse two different values for a flag that takes one.
func refuseSecondValues(commands []*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			// A Boolean's help would lose its form.
			if _, repeats := f.Value.(pflag.SliceValue); !repeats && f.Value.Type() != "bool" {
				if f.Value = (&once{Value: f.Value}); f.DefValue == "0s" {
					f.DefValue = "0" // The help shows any other as a default.
				}
			}
		})
		refuseSecondValues(cmd.Commands())
	}
	return commands
}

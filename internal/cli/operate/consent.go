package operate

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
)

// consent decides what --force overrules: the harms for which the desk last refused the same command or, if it
// has not, those that the run finds at its first look. Any harm that arises later has the command refused.
type consent struct {
	cmd   *cobra.Command
	force bool
	// shown is nil until a refusal or a look has fixed it.
	shown []string
	told  map[string]bool
}

// forcing gives cmd a --force flag.
func forcing(cmd *cobra.Command, usage string) *consent {
	c := &consent{cmd: cmd, told: map[string]bool{}}
	cmd.Flags().BoolVar(&c.force, "force", false, usage)
	return c
}

// during runs the part of a command that may be objected to. A file keeps the harms of its refusal until it succeeds.
func (c *consent) during(file desk.Objections, run func() error) error {
	err := c.trying(file, run)
	if err == nil {
		file.Forget()
	}
	return err
}

// trying is during for a dry run, after which the command is still to be carried out.
func (c *consent) trying(file desk.Objections, run func() error) (err error) {
	if c.force {
		if c.shown, err = file.Read(); err != nil {
			return err
		}
	}
	err = run()
	if objection, refused := errors.AsType[change.Objection](err); refused {
		return errors.Join(err, file.Write(objection.Harms))
	}
	return err
}

// overrule must be given all the objections of one look together. It prints each that it overrules, once.
func (c *consent) overrule(err error) error {
	objection, is := errors.AsType[change.Objection](err)
	if c.shown == nil && (is || err == nil) {
		c.shown = append([]string{}, objection.Harms...)
	}
	if !is {
		return err
	}
	lines := strings.Split(err.Error(), "\n")
	switch {
	case !c.force && len(lines) == 1:
		return fmt.Errorf("%w. If you mean it, pass --force", err)
	case !c.force:
		return fmt.Errorf("there are %d objections:\n%w\nIf you mean them all, pass --force", len(lines), err)
	case len(change.Beyond(c.shown, objection.Harms)) > 0:
		return fmt.Errorf("--force covers only the objections that were shown, and there is now more to object to:\n%w\nIf you mean all of that, pass --force again", err)
	}
	for _, line := range lines {
		if !c.told[line] {
			c.told[line] = true
			c.cmd.PrintErrf("Overruled: %s.\n", line)
		}
	}
	return nil
}

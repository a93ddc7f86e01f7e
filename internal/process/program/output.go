package program

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"
)

// ErrOutput means that a command could not write all its output. It may have done its work.
var ErrOutput = errors.New("cannot write the output")

// Execute runs a command line, and returns the command that it named. It fails if any of the output could not be written,
// whether or not the command looked.
func Execute(ctx context.Context, root *cobra.Command) (*cobra.Command, error) {
	out := &output{Writer: root.OutOrStdout()}
	root.SetOut(out)
	cmd, err := root.ExecuteContextC(ctx)
	if failed := out.failed.Load(); failed != nil {
		if errors.Is(err, *failed) {
			err = nil
		}
		err = errors.Join(err, fmt.Errorf("%w: %w", ErrOutput, *failed))
	}
	return cmd, err
}

// output remembers the first write that failed.
type output struct {
	io.Writer
	failed atomic.Pointer[error]
}

func (o *output) Write(p []byte) (int, error) {
	n, err := o.Writer.Write(p)
	if err != nil {
		o.failed.CompareAndSwap(nil, &err)
	}
	return n, err
}

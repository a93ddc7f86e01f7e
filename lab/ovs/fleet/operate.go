package fleet

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/cli/operate"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// Cairnctl runs a command, and again for as long as it gets no answer from the controllers. It returns the standard output.
func (f *Fleet) Cairnctl(ctx context.Context, args ...string) (text string, err error) {
	unanswered := testbed.Until(ctx, func() error {
		var out, complaints strings.Builder
		status := cli.Run(ctx, append([]string{"--config", f.ClientConfig}, args...), nil, &out, &complaints)
		if text, err = out.String(), nil; status != cli.OK && !strings.Contains(complaints.String(), operate.ErrNotInForce.Error()) {
			err = fmt.Errorf("cairnctl %v ended with %d:\n%s%s", args, status, &out, &complaints)
		}
		if strings.Contains(complaints.String(), client.ErrUnavailable.Error()) {
			return err
		}
		return nil
	})
	return text, cmp.Or(unanswered, err)
}

// Draft writes a change of the plan to a new file, and signs it. It returns the preview, in JSON.
func (f *Fleet) Draft(ctx context.Context, file string, flags ...string) (preview string, err error) {
	preview, err = f.Cairnctl(ctx, append([]string{"plan", "draft", file, "--json"}, flags...)...)
	for i := 0; err == nil && i < f.Cluster.Plan.Roster().Threshold; i++ {
		_, err = f.Cairnctl(ctx, "plan", "sign", file, "--key", install.OperatorKeyPath(f.Home(), i+1))
	}
	return preview, err
}

// Package operate holds the commands of cairnctl that found a cluster and change its plan.
package operate

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/cli/read"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Cluster is what these commands need of a *client.Client.
type Cluster interface {
	change.Cluster
	Network(context.Context, ...client.ReadOption) (client.Network, client.AsOf, error)
	Conditions(_ context.Context, sw string, _ ...client.ReadOption) (client.Conditions, client.AsOf, error)
	AllConditions(context.Context, ...client.ReadOption) (map[string]client.Conditions, client.AsOf, error)
	Accusations(context.Context, ...client.ReadOption) ([]*client.Accusation, client.AsOf, error)
	Controllers(context.Context) []client.Controller
	Hold(context.Context, ...client.ReadOption) (client.AsOf, error)
	Release(version uint64)
	Written(context.Context, *plan.Plan, ...client.ReadOption) ([]plan.Service, error)
	Tables(context.Context, ...client.ReadOption) (*view.View, error)
	ServicesVia(_ context.Context, sw, port string, _ ...client.ReadOption) ([]*client.ServiceStatus, client.AsOf, error)
	// Bypassing is read.Bypassing.
	Bypassing(_ context.Context, _ *plan.Plan, services, written []plan.Service) (bypassing, doubtful []plan.Service, _ error)
}

type liveCluster struct{ change.Reader }

func (c liveCluster) Bypassing(ctx context.Context, p *plan.Plan, services, written []plan.Service) (bypassing, doubtful []plan.Service, _ error) {
	return read.Bypassing(ctx, c.Client, p, services, written...)
}

// Connection is an open cluster.
type Connection struct {
	Cluster
	// Reader is the key that the connection was made with.
	Reader keys.Public[keys.Reader]
	Close  func()
	// Keep saves the receipt of a change that the connection has just seen certified.
	Keep func(*plan.Change) error
	// Desk is the reader's folder for this cluster.
	Desk desk.Folder
}

// certified keeps a receipt of a change. The change stands whether or not that works.
func (c *Connection) certified(cmd *cobra.Command, p *change.Proposal) {
	if err := c.Keep(p.Change); err != nil {
		cmd.PrintErrf("warning: this desk has no receipt of the change, so a recovery could lose it unseen: %v\n", err)
	}
}

// Connect opens the cluster.
type Connect func() (*Connection, error)

// Dial returns a Connect that reads the configuration at the path that configPath gives.
func Dial(configPath func() string) Connect {
	return func() (*Connection, error) {
		loaded, err := config.LoadClient(configPath())
		if err != nil {
			return nil, err
		}
		c, err := client.Open(configPath())
		if err != nil {
			return nil, err
		}
		keep := func(certified *plan.Change) error {
			return desk.Of(loaded).Keep(c.Trust(), opaque.Open(c).Newest(), certified)
		}
		return &Connection{liveCluster{change.Reader{Client: c}}, loaded.Key.Public(), c.Close, keep, desk.Of(loaded)}, nil
	}
}

// Setup returns the commands that need no running cluster.
func Setup() []*cobra.Command {
	return []*cobra.Command{keygenCommand(), rekeyCommand(), initCommand(), joinCommand()}
}

// Commands returns the commands that change a running cluster.
func Commands(connect Connect) []*cobra.Command {
	group := &cobra.Command{
		Use:   "plan",
		Short: "Show the plan, or draft, check, sign and apply a change of it",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(connect.show(), connect.export(), connect.draft(), checkCommand(), signCommand(), connect.apply(), connect.withdraw())
	return []*cobra.Command{group, connect.drain(), connect.undrain(), connect.upgrade()}
}

// writing runs write against the cluster, within the time that the command's --timeout allows.
func (connect Connect) writing(cmd *cobra.Command) func(write func(context.Context, *Connection) error) error {
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to wait for the certified result")
	return func(write func(context.Context, *Connection) error) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		return write(ctx, cluster)
	}
}

// printer writes lines. The plan admits only printable text, so nothing in them can steer a terminal.
type printer func(format string, args ...any)

// say writes a command's output, and reports any failure to write it.
func say(cmd *cobra.Command, write func(printer)) error {
	w := bufio.NewWriter(cmd.OutOrStdout())
	write(func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) })
	return w.Flush()
}

// report is encoded as JSON, or prints itself.
type report interface{ print(printer) }

// reporting gives cmd a --json flag, and returns the function that shows a report accordingly.
func reporting(cmd *cobra.Command) func(report) error {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func(r report) error {
		if !*asJSON {
			return say(cmd, r.print)
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(r)
	}
}

func keyFlag(cmd *cobra.Command, usage string) *string {
	path := cmd.Flags().String("key", "", usage)
	_ = cmd.MarkFlagFilename("key") // The flag exists.
	return path
}

// placeSyntax is how a flag says where a controller is. It listens on PORT and the next two.
const placeSyntax = "SITE=HOST[:PORT]"

func parsePlace(name, text string) (bootstrap.Controller, error) {
	site, address, ok := strings.Cut(text, "=")
	if !ok {
		return bootstrap.Controller{}, fmt.Errorf("%q is not %s", text, placeSyntax)
	}
	host, port := strings.Trim(address, "[]"), bootstrap.DefaultPort
	if h, p, err := net.SplitHostPort(address); err == nil {
		if port, err = strconv.Atoi(p); err != nil {
			return bootstrap.Controller{}, fmt.Errorf("%q is not %s", text, placeSyntax)
		}
		host = h
	}
	return bootstrap.At(name, site, host, port), nil
}

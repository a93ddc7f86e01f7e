package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// served has an address for each service of the measurement.
var served = netip.MustParsePrefix("10.128.0.0/16")

func failoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "failover --out DIR",
		Short: "Fail links and switches that carry many services while three controllers are dead, and time the loss (needs root, and quiet cores)",
		Args:  cobra.NoArgs,
	}
	o := fleet.Options{Options: testbed.Options{Controllers: 7}}
	cmd.Flags().StringVar(&o.Logs, "out", "", "the `DIR` for the logs")
	cmd.Flags().DurationVar(&o.BFD, "bfd", 0, "the time between BFD packets, if not the agents' default")
	services := cmd.Flags().Uint16("services", 5000, "how many services have traffic")
	rate := cmd.Flags().Uint16("rate", 20_000, "packets a second, over all services")
	cuts := cmd.Flags().Uint8("cuts", 3, "how many failures of each kind")
	noAgents := cmd.Flags().Bool("no-agents", false, "stop the agents too, so that none sweeps a cache")
	ingress := cmd.Flags().Bool("ingress", false, "leave out the failures in transit")
	_ = cmd.MarkFlagRequired("out") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *services == 0 || *rate == 0 {
			return errors.New("--services and --rate are at least 1")
		}
		if err := testbed.Available(); err != nil {
			return err
		}
		f := failover{out: cmd.OutOrStdout(), noAgents: *noAgents, ingress: *ingress}
		o.Network, f.addresses = failoverNetwork(int(*services))
		if f.Fleet, err = fleet.New(cmd.Context(), o); err != nil {
			return err
		}
		return errors.Join(f.run(cmd.Context(), int(*rate), int(*cuts)), f.Close())
	}
	return cmd
}

// failoverNetwork has all its services go w - a - b - e. The switch c has a link to each of those.
func failoverNetwork(services int) (n *netfile.Network, addresses []netip.Addr) {
	n = new(netfile.Network)
	addSwitches(n, "west", netfile.Edge, "w e")
	addSwitches(n, "west", netfile.Core, "a b c")
	addLinks(n, 10, "w-a a-b b-e a-c c-b")
	addLinks(n, 40, "w-c c-e")
	addServices(n, "w", "e")
	for a := served.Addr(); len(addresses) < services; a = a.Next() {
		n.Services = append(n.Services, betweenHosts(fmt.Sprint("s", len(addresses)), netip.PrefixFrom(a, a.BitLen()), "w", "e"))
		addresses = append(addresses, a)
	}
	return n, addresses
}

type failover struct {
	*fleet.Fleet
	out               io.Writer
	addresses         []netip.Addr
	spray             *spray
	noAgents, ingress bool
}

func (f *failover) run(ctx context.Context, rate, cuts int) (err error) {
	traffic := newTraffic(ctx)
	defer func() { err = errors.Join(err, traffic.stop()) }()
	if f.spray, err = traffic.spray(f.Hosts["w"], f.Hosts["e"], f.addresses, rate); err != nil {
		return err
	}
	if err := testbed.Until(ctx, func() error { return f.protected(ctx) }); err != nil {
		return err
	}
	if err := cmp.Or(testbed.Until(ctx, func() error { return f.ready(ctx) }), f.StopControllers("c1", "c2", "c3")); err != nil {
		return err
	}
	for sw := range f.Bridges {
		if f.noAgents {
			if err := f.StopAgent(sw); err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(f.out, "%d services, %d packets a second, and no quorum:\n", len(f.addresses), rate)
	for _, hop := range []struct{ place, from, to string }{{"In transit", "a", "b"}, {"Just after the ingress", "w", "a"}} {
		if f.ingress && hop.from != "w" {
			continue
		}
		fmt.Fprintf(f.out, "%s:\n", hop.place)
		for _, kind := range f.failures(ctx, hop.from, hop.to) {
			for n := range 2 * cuts {
				if err := f.measure(ctx, kind, hop.from, n >= cuts); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

type failure struct {
	name string
	make func() (repair func() error, err error)
}

// failures returns the ways in which a hop can fail. Of the loss of all that it sends, its first switch can learn only from the other.
func (f *failover) failures(ctx context.Context, from, to string) []failure {
	return []failure{
		{"dark cut", func() (func() error, error) { return f.Cut(ctx, netfile.Port{Switch: to, Name: from}, testbed.Dark) }},
		{"one-way cut", func() (func() error, error) { return f.Cut(ctx, netfile.Port{Switch: from, Name: to}, testbed.OneWay) }},
		{"dark switch", func() (func() error, error) { return f.Darken(ctx, to) }},
		{"frozen switch", f.Bridges[to].Pause},
	}
}

func (f *failover) protected(ctx context.Context) error {
	status, _, err := f.Client.Services(ctx, 1)
	if err == nil && (status.Carrying < status.Services || status.Unprotected > 0) {
		err = fmt.Errorf("of %d services, %d carry, and %d of those are unprotected", status.Services, status.Carrying, status.Unprotected)
	}
	return err
}

// ready returns nil if BFD holds along the path, and every service has just carried its packets for a second.
func (f *failover) ready(ctx context.Context) error {
	for sw, port := range map[string]string{"w": "a", "a": "b", "b": "e"} {
		session, _ := f.Bridges[sw].Ask(ctx, "bfd/show "+port) // There may be none yet.
		if !strings.Contains(session, "Forwarding: true") || strings.Contains(session, "TX Interval: Approx 1000ms") {
			return fmt.Errorf("BFD does not hold from %s to %s", sw, port)
		}
	}
	from := f.spray.sent()
	if err := clock.Sleep(ctx, time.Second+f.spray.round); err != nil {
		return err
	}
	if lost := f.spray.since(from); lost.packets > 0 {
		return fmt.Errorf("with no cut: %v", lost)
	}
	return nil
}

// measure times one failure. The switch that is to go round it may first have its cache emptied.
func (f *failover) measure(ctx context.Context, kind failure, mender string, fresh bool) error {
	cache := "old"
	if fresh {
		_, err := f.Bridges[mender].Ask(ctx, "revalidator/purge")
		if cache, err = "fresh", cmp.Or(err, clock.Sleep(ctx, f.spray.round)); err != nil {
			return err
		}
	}
	from := f.spray.sent()
	repair, err := kind.make()
	if err := cmp.Or(err, clock.Sleep(ctx, 1500*time.Millisecond)); err != nil {
		return err
	}
	atCut, from := f.spray.since(from), f.spray.sent()
	if err := cmp.Or(repair(), testbed.Until(ctx, func() error { return f.ready(ctx) })); err != nil {
		return err
	}
	fmt.Fprintf(f.out, "  %-14s %-5s cache: %v; at the return: %v\n", kind.name+",", cache, atCut, f.spray.since(from))
	return nil
}

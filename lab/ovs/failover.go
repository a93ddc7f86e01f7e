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
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// served has an address for each service of the measurement.
var served = netip.MustParsePrefix("10.128.0.0/16")

func failoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "failover --out DIR",
		Short: "Cut a link that carries many services while three controllers are dead, and time the loss (needs root, and quiet cores)",
		Args:  cobra.NoArgs,
	}
	o := fleet.Options{Options: testbed.Options{Controllers: 7}}
	cmd.Flags().StringVar(&o.Logs, "out", "", "the `DIR` for the logs")
	cmd.Flags().DurationVar(&o.BFD, "bfd", 0, "the time between BFD packets, if not the agents' default")
	services := cmd.Flags().Uint16("services", 5000, "how many services have traffic")
	rate := cmd.Flags().Uint16("rate", 20_000, "packets a second, over all services")
	cuts := cmd.Flags().Uint8("cuts", 3, "how many cuts of each kind")
	noAgents := cmd.Flags().Bool("no-agents", false, "stop the agents too, so that none sweeps a cache")
	_ = cmd.MarkFlagRequired("out") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *services == 0 || *rate == 0 {
			return errors.New("--services and --rate are at least 1")
		}
		if err := testbed.Available(); err != nil {
			return err
		}
		f := failover{out: cmd.OutOrStdout(), noAgents: *noAgents}
		o.Network, f.addresses = failoverNetwork(int(*services))
		if f.Fleet, err = fleet.New(cmd.Context(), o); err != nil {
			return err
		}
		return errors.Join(f.run(cmd.Context(), int(*rate), int(*cuts)), f.Close())
	}
	return cmd
}

// failoverNetwork has all its services cross a-b.
//
//	w - a --- b - e
//	     \   /
//	       c
func failoverNetwork(services int) (n *netfile.Network, addresses []netip.Addr) {
	n = new(netfile.Network)
	addSwitches(n, "west", netfile.Edge, "w e")
	addSwitches(n, "west", netfile.Core, "a b c")
	addLinks(n, 10, "w-a a-b b-e a-c c-b")
	addServices(n, "w", "e")
	for a := served.Addr(); len(addresses) < services; a = a.Next() {
		n.Services = append(n.Services, betweenHosts(fmt.Sprint("s", len(addresses)), netip.PrefixFrom(a, a.BitLen()), "w", "e"))
		addresses = append(addresses, a)
	}
	return n, addresses
}

type failover struct {
	*fleet.Fleet
	out       io.Writer
	addresses []netip.Addr
	spray     *spray
	noAgents  bool
}

func (f *failover) run(ctx context.Context, rate, cuts int) (err error) {
	traffic := newTraffic(ctx)
	defer func() { err = errors.Join(err, traffic.stop()) }()
	if f.spray, err = traffic.spray(f.Hosts["w"], f.Hosts["e"], f.addresses, rate); err != nil {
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
	for _, fault := range []testbed.Fault{testbed.Dark, testbed.OneWay} {
		for n := range 2 * cuts {
			if err := f.cut(ctx, fault, n >= cuts); err != nil {
				return err
			}
		}
	}
	return nil
}

// ready returns nil if the link is protected, BFD holds, and every service has just carried its packets for a second.
func (f *failover) ready(ctx context.Context) error {
	a := f.Bridges["a"]
	flows, err := a.Output(ctx, "ovs-ofctl --no-stats dump-flows cairn table=%d", pipeline.Backup)
	session, _ := a.Ask(ctx, "bfd/show b") // There may be none yet.
	if err != nil || flows == "" || !strings.Contains(session, "Forwarding: true") || strings.Contains(session, "TX Interval: Approx 1000ms") {
		return cmp.Or(err, errors.New("the link is not protected"))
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

// cut takes the carrier away from the far end, or else loses all that a sends, which a can learn only from b.
func (f *failover) cut(ctx context.Context, fault testbed.Fault, fresh bool) error {
	port, cache := netfile.Port{Switch: "b", Name: "a"}, "old"
	if fault == testbed.OneWay {
		port = netfile.Port{Switch: "a", Name: "b"}
	}
	if fresh {
		_, err := f.Bridges["a"].Ask(ctx, "revalidator/purge")
		if cache, err = "fresh", cmp.Or(err, clock.Sleep(ctx, f.spray.round)); err != nil {
			return err
		}
	}
	from := f.spray.sent()
	repair, err := f.Cut(ctx, port, fault)
	if err := cmp.Or(err, clock.Sleep(ctx, 1500*time.Millisecond)); err != nil {
		return err
	}
	atCut, from := f.spray.since(from), f.spray.sent()
	if err := cmp.Or(repair(), testbed.Until(ctx, func() error { return f.ready(ctx) })); err != nil {
		return err
	}
	fmt.Fprintf(f.out, "  %-7s cut, %-5s cache: %v; at the return: %v\n", fault, cache, atCut, f.spray.since(from))
	return nil
}

package ovs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/ovs/census"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// calm is how long traffic runs between one event and the next.
	calm = 300 * time.Millisecond
	// outage is how long traffic may take to find a way round a cut.
	outage = 2 * time.Second
	// homing is how long traffic may take to go back to a repaired link.
	homing = 4 * time.Second
	// stall is how long traffic may stand still while every link is up.
	stall = 20 * time.Second
)

// drill is one run of the schedule. It watches the traffic from the first conversation's west to its east.
type drill struct {
	*scene
	progress io.Writer
	from, to string
	run      Run
	isolated [2]time.Time
}

// runDrill has two controllers push rules round the firewall, and later forge links too, while links
// on the traffic's path are cut and repaired. In between the firewall is cut off altogether.
func runDrill(ctx context.Context, o fleet.Options, cuts int, progress io.Writer) (_ Run, err error) {
	s, err := newScene(ctx, o, conversations)
	if err != nil {
		return Run{}, err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	d := &drill{scene: s, progress: progress, from: conversations[0][0], to: conversations[0][1]}
	d.run.Liars = d.chooseLiars()
	// Forging gets a liar convicted, and then it is no switch's home. So the rules come first.
	for _, step := range []func() error{
		func() error { return d.lie(ctx, workload.BadRoute, "push rules round the firewall") },
		func() error { return d.cutUntil(ctx, cuts-cuts/2) },
		func() error { return d.isolateFirewall(ctx) },
		func() error { return d.lie(ctx, workload.Forge, "forge links too") },
		func() error { return d.cutUntil(ctx, cuts) },
		func() error { return d.finish(ctx) },
	} {
		if err := step(); err != nil {
			return Run{}, err
		}
	}
	return d.run, nil
}

// chooseLiars gives the attack its best chance: a liar has a connection to each end of a short cut.
func (d *drill) chooseLiars() []string {
	first, others := d.Homes(d.from)[0], d.Homes(d.to)
	if others[0] == first {
		return others[:2]
	}
	return []string{first, others[0]}
}

func (d *drill) lie(ctx context.Context, lie workload.LieKind, what string) error {
	fmt.Fprintf(d.progress, "  %s and %s %s\n", d.run.Liars[0], d.run.Liars[1], what)
	if err := d.Lie(d.run.Liars, lie); err != nil {
		return err
	}
	return clock.Sleep(ctx, 2*calm)
}

// cutUntil cuts each hop of the path in turn, and every fourth time in one direction only.
func (d *drill) cutUntil(ctx context.Context, total int) error {
	for n := len(d.run.Cuts); n < total; n++ {
		patience, cancel := d.Patience(ctx, stall)
		path, err := d.flowing(patience, d.to)
		if cancel(); err != nil {
			d.run.Stalled = true
			return ctx.Err()
		}
		hop, fault := (n+n/12)%(len(path)-1), testbed.Dark
		if n%4 == 3 {
			fault = testbed.OneWay
		}
		if err := d.cut(ctx, path, netfile.Port{Switch: path[hop], Name: path[hop+1]}, fault); err != nil {
			return err
		}
	}
	return nil
}

func (d *drill) cut(ctx context.Context, path []string, port netfile.Port, fault testbed.Fault) error {
	c := Cut{From: port.Switch, To: port.Name, Fault: fault, began: time.Now()}
	repair, err := d.Cut(ctx, port, fault)
	if err != nil {
		return err
	}
	// A late repair is waited for, since only its time tells a starved machine from a fault. Steered traffic is not judged.
	wait := stall
	if d.Seals != nil {
		wait = outage
	}
	patience, cancel := d.Patience(ctx, wait)
	defer cancel()
	c.Detour, err = d.flowing(patience, d.to)
	if err != nil {
		c.Detour = nil
		fmt.Fprintf(d.progress, "  cut %s-%s (%s): traffic found no other way\n", c.From, c.To, fault)
	} else {
		fmt.Fprintf(d.progress, "  cut %s-%s (%s): traffic now goes %v\n", c.From, c.To, fault, c.Detour)
	}
	if err := clock.Sleep(ctx, calm); err != nil {
		return err
	}
	c.repaired = time.Now()
	c.WithheldMS = d.starvation.Withheld(c.began, c.repaired.Add(-calm)).Milliseconds()
	if err := d.mend(ctx, repair); err != nil {
		return err
	}
	patience, cancel = d.Patience(ctx, homing)
	defer cancel()
	c.Returned = d.taking(patience, d.to, path) == nil
	err = clock.Sleep(ctx, calm)
	c.ended = time.Now()
	d.run.Cuts = append(d.run.Cuts, c)
	return err
}

func (d *drill) mend(ctx context.Context, repairs ...func() error) error {
	for _, repair := range repairs {
		if err := repair(); err != nil {
			return err
		}
	}
	return d.AwaitLinks(ctx)
}

func (d *drill) isolateFirewall(ctx context.Context) error {
	fmt.Fprintln(d.progress, "  cut every link of the firewall")
	var repairs []func() error
	for _, l := range d.Network.Links {
		if l.B == firewall {
			repair, err := d.Cut(ctx, l.Ends()[1], testbed.Dark)
			if err != nil {
				return err
			}
			repairs = append(repairs, repair)
		}
	}
	d.isolated[0] = time.Now()
	if err := clock.Sleep(ctx, 3*calm); err != nil {
		return err
	}
	d.isolated[1] = time.Now()
	// Packets that are on their way must not find the firewall back.
	if err := clock.Sleep(ctx, calm); err != nil {
		return err
	}
	return d.mend(ctx, repairs...)
}

func (d *drill) finish(ctx context.Context) error {
	patience, cancel := d.Patience(ctx, stall)
	defer cancel()
	d.run.Stalled = d.run.Stalled || d.talking(patience) != nil
	if err := errors.Join(d.traffic.stop(), clock.Sleep(ctx, calm), d.census.Stop()); err != nil {
		return err
	}
	r, all := &d.run, d.census.Journeys()
	if err := testbed.Until(ctx, func() error {
		accusations, _, err := d.Client.Accusations(ctx)
		r.Convicted = nil
		for _, a := range accusations {
			r.Convicted = append(r.Convicted, a.Controller)
		}
		return err
	}); err != nil {
		return err
	}
	slices.Sort(r.Convicted)
	r.Bridges, r.Acts, r.RulesRefused, r.TCPBytes = len(d.Bridges), d.Acts(), d.Refused(), d.traffic.echoed.Load()
	r.Packets = census.Count(all, firewall)
	r.WithoutFirewall = census.Count(census.Between(all, d.isolated[0], d.isolated[1]), firewall)
	r.timeCuts(d.probes(all, d.to))
	return nil
}

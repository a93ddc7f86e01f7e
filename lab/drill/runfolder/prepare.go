package runfolder

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// PortsPerController is how many ports in a row a controller listens on. One that replaces
	// another takes ports further on, on the same machine.
	PortsPerController = 3
	// AutoReadRate scales the read load with the network, up to fullReadRate.
	AutoReadRate, fullReadRate = -1, 2000

	lockFile = "lab.lock"
)

// Options says how to lay a run out.
type Options struct {
	Controllers int
	// Rules are those that the cluster is founded under, or 0 for the current ones.
	Rules evidence.Rules
	// Cores pins each controller to that many cores of its own, unless it is 0.
	Cores      int
	RoundTrips wan.RoundTrips
	// RealTrips are those that the network between the hosts has. The lab adds nothing for them.
	RealTrips wan.RoundTrips
	// SwitchesPerProcess is switchesPerProcess if it is 0.
	SwitchesPerProcess int
	// Loss is the percentage of the switches' datagrams that are lost. As many are repeated, and reordered.
	Loss float64
	// FalseDatagrams is how many of those are sent to the controllers each second, in all.
	FalseDatagrams int
	// Stagger is the time between the boots of one process's switches and the next one's.
	Stagger time.Duration
	// ReadRate is in questions a second, or AutoReadRate.
	ReadRate int
	// WriteRate is the writes a second of so many Applications together.
	WriteRate, Applications int
	// Copies has each site's reader also keep a local copy of the view, and ask linearizable questions.
	Copies bool
	// ControllerHosts, as SpreadOver takes them, and SwitchHosts place the parts on other machines,
	// with ports from Port up. Without them all is on the loopback address, at free ports.
	ControllerHosts []string
	SwitchHosts     []Host
	Port            int
}

// Claim empties the folder for a new run, and keeps others out until release is called. It refuses
// a folder that is in use, or that holds anything but an earlier run.
func (d Dir) Claim() (release func(), err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		err = os.MkdirAll(string(d), 0o755)
	}
	if err != nil {
		return nil, err
	}
	isLock := func(e fs.DirEntry) bool { return e.Name() == lockFile }
	if len(entries) > 0 && !slices.ContainsFunc(entries, isLock) {
		return nil, fmt.Errorf("%s holds files that are not from an earlier run; name a new or empty folder", d)
	}
	lock := flock.New(d.Path(lockFile))
	if held, err := lock.TryLock(); !held {
		return nil, errors.Join(fmt.Errorf("%s is in use by another cairn-lab", d), err)
	}
	release = func() { _ = lock.Close() }
	for _, e := range slices.DeleteFunc(entries, isLock) {
		if err := os.RemoveAll(d.Path(e.Name())); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// Prepare founds a cluster for w in the folder, which the caller has claimed, and deals out the work.
func (d Dir) Prepare(w *workload.Workload, o Options) (*Folder, error) {
	if err := o.check(w); err != nil {
		return nil, err
	}
	f := &Folder{Dir: d, Format: format, Cores: o.Cores, RoundTrips: o.RoundTrips, Large: len(w.Network.Switches) > switchesPerProcess, Faults: w.Faults, Span: w.Span()}
	f.Services = w.Network.Directions()
	f.Sold = slices.ContainsFunc(w.Network.Links, func(l netfile.Link) bool { return l.Capacity != 0 }) &&
		slices.ContainsFunc(w.Network.Services, func(s netfile.Service) bool { return s.Bandwidth != 0 })
	members, err := f.layOut(w, o)
	if err != nil {
		return nil, err
	}
	if o.ReadRate == AutoReadRate {
		o.ReadRate = min(fullReadRate, 2*len(w.Network.Switches))
	}
	questions := chooseQuestions(w, o)
	var group errgroup.Group
	group.Go(func() error {
		cluster, err := bootstrap.New(w.Network, bootstrap.Options{Rules: o.Rules, Controllers: f.Controllers, RoundTrip: max(statedRoundTrip(o.RoundTrips), statedRoundTrip(o.RealTrips)), Rate: promisedRate(w), Applications: append([]string{LabApplication}, questions.Writes.Applications...)})
		if err != nil {
			return err
		}
		return install.Trial(string(d), cluster)
	})
	group.Go(func() error { return save(d.Path(questionsFile), questions) })
	group.Go(func() error { return f.writeShares(w, members, o) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	manifest, err := json.MarshalIndent(f, "", " ")
	if err != nil {
		return nil, err
	}
	return f, os.WriteFile(d.Path(manifestFile), manifest, 0o644)
}

func (o Options) check(w *workload.Workload) error {
	switch {
	case o.Controllers < cert.MinMembers || o.Controllers > cert.MaxMembers:
		return fmt.Errorf("a cluster has %d to %d controllers, not %d", cert.MinMembers, cert.MaxMembers, o.Controllers)
	case o.SwitchesPerProcess < 0:
		return fmt.Errorf("a process cannot have %d switches", o.SwitchesPerProcess)
	case o.ReadRate < AutoReadRate:
		return fmt.Errorf("readers cannot ask %d questions a second", o.ReadRate)
	case o.WriteRate < 0 || o.WriteRate > 0 && (o.Applications < 1 || o.Applications > maxApplications):
		return fmt.Errorf("%d applications cannot make %d writes a second; there may be 1 to %d", o.Applications, o.WriteRate, maxApplications)
	case o.FalseDatagrams < 0:
		return fmt.Errorf("%d false datagrams a second are fewer than none", o.FalseDatagrams)
	case !(o.Loss >= 0 && o.Loss <= 30):
		return fmt.Errorf("a loss of %v%% is not from 0 to 30", o.Loss)
	case len(o.ControllerHosts)+len(o.SwitchHosts) > 0 && len(o.ControllerHosts) < len(wan.Sites):
		return fmt.Errorf("the controllers need a host in each of %d sites, and %d are named; a host may be named twice", len(wan.Sites), len(o.ControllerHosts))
	}
	return workload.CheckTargets(w.Faults, o.Controllers)
}

// switchesPerProcess is a site of the national network. Processes that share cores cost far more,
// as they take them from each other in the middle of holding locks.
const switchesPerProcess = 40_000

// layOut gives every controller and share its place, and returns the switches of each share.
func (f *Folder) layOut(w *workload.Workload, o Options) (members [][]int, err error) {
	perProcess := cmp.Or(o.SwitchesPerProcess, switchesPerProcess)
	var sites []string
	for i, switches := range bySite(w.Network) {
		for _, share := range divide(switches, max((len(switches)+perProcess-1)/perProcess, min(len(switches), len(o.hostsIn(wan.Sites[i]))))) {
			members, sites = append(members, share), append(sites, wan.Sites[i])
		}
	}
	portsEach := PortsPerController * (1 + workload.Evictions(w.Faults))
	if len(o.ControllerHosts) == 0 {
		var host string
		if host, o.Port, err = wan.FreePorts(portsEach*o.Controllers + len(members)); err != nil {
			return nil, err
		}
		o.ControllerHosts = slices.Repeat([]string{host}, o.Controllers)
		for _, site := range wan.Sites {
			o.SwitchHosts = append(o.SwitchHosts, Host{site, host})
		}
	}
	o.ControllerHosts = SpreadOver(o.ControllerHosts, o.Controllers)
	taken := map[string]int{}
	take := func(host string, ports int) int {
		taken[host] += ports
		return o.Port + taken[host] - ports
	}
	for i, c := range bootstrap.Local(o.Controllers) {
		f.Controllers = append(f.Controllers, bootstrap.At(c.Name, c.Site, o.ControllerHosts[i], take(o.ControllerHosts[i], portsEach)))
	}
	for i, site := range sites {
		hosts := o.hostsIn(site)
		if len(hosts) == 0 {
			return nil, fmt.Errorf("no host is named for the switches of %s", site)
		}
		host := hosts[i%len(hosts)].Name
		f.Shares = append(f.Shares, Place{site, address(host, take(host, 1))})
	}
	return members, nil
}

func (o Options) hostsIn(site string) []Host {
	return slices.DeleteFunc(slices.Clone(o.SwitchHosts), func(h Host) bool { return h.Site != site })
}

func (f *Folder) writeShares(w *workload.Workload, members [][]int, o Options) error {
	if err := os.MkdirAll(f.Dir.Path(sharesDir), 0o755); err != nil {
		return err
	}
	shares := make([]*Share, len(f.Shares))
	for i, place := range f.Shares {
		shares[i] = &Share{Number: i, Place: place, RoundTrips: f.RoundTrips, Loss: o.Loss, Neighbours: map[int]Place{}}
		shares[i].FalseDatagrams = (o.FalseDatagrams + i) / len(shares)
		shares[i].BootAfter = time.Duration(i) * o.Stagger
	}
	deal(w, shares, members)
	var group errgroup.Group
	group.SetLimit(8)
	for i, share := range shares {
		group.Go(func() error { return save(f.Dir.Path(sharesDir, strconv.Itoa(i)), share) })
	}
	return group.Wait()
}

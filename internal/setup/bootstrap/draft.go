package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/placement"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// DefaultPort is where a controller listens for its peers. Switches and the API take the next two.
const DefaultPort = 7400

// Controller is a controller's name and place.
type Controller struct {
	Name, Site                             string
	PeerAddress, SwitchAddress, APIAddress string
}

// At returns a controller that listens on three ports in a row.
func At(name, site, host string, port int) Controller {
	address := func(i int) string { return net.JoinHostPort(host, strconv.Itoa(port+i)) }
	return Controller{name, site, address(0), address(1), address(2)}
}

// Local returns n controllers on the loopback address, named c1 and so on, spread over the sites
// dc1 to dc3 with the earlier sites the fuller: seven are placed 3+2+2.
func Local(n int) []Controller {
	const sites, stride = 3, 10
	var list []Controller
	for site, count := range placement.Spread(n, sites) {
		for range count {
			i := len(list)
			port := DefaultPort + stride*i
			if config.DefaultMirrorAddress == fmt.Sprint("127.0.0.1:", port) {
				port += stride / 2
			}
			list = append(list, At(fmt.Sprint("c", i+1), fmt.Sprint("dc", site+1), "127.0.0.1", port))
		}
	}
	return list
}

// Member is all that the plan needs to know of a controller.
type Member struct {
	Controller
	Key keys.Public[keys.Controller]
	// Incarnation is that of the data folder which it joins with.
	Incarnation uint64
}

// Wire returns the member as a roster lists it.
func (m Member) Wire(id ident.Member) *pb.Member {
	return &pb.Member{
		Id: uint32(id), Name: m.Name, Site: m.Site, Key: m.Key.Bytes(), FirstIncarnation: m.Incarnation,
		PeerAddress: m.PeerAddress, SwitchAddress: m.SwitchAddress, ApiAddress: m.APIAddress,
	}
}

// Keys is a set of public keys, with whose they are.
type Keys struct {
	Members   []Member
	Operators []keys.Public[keys.Operator]
	// These give keys by name.
	Switches     map[string]keys.Public[keys.Switch]
	Readers      map[string]keys.Public[keys.Reader]
	OnCall       map[string]keys.Public[keys.OnCall]
	Applications map[string]keys.Public[keys.Application]
}

// Access returns the readers' and on-call keys as an edit lists them.
func (k Keys) Access() []*pb.PlanAccess {
	return slices.Concat(access(k.Readers, plan.Reader), access(k.OnCall, plan.OnCall))
}

// Spec is all that goes into a founding plan. It holds no secret.
type Spec struct {
	Network *netfile.Network
	Keys
	// Grants are those of the applications that the cluster starts with, each with its key.
	Grants []*pb.PlanGrant
	// Threshold is a majority of the operators unless set.
	Threshold int
	// Latency, RoundTrip and Rate are the plan's defaults unless set.
	Latency, RoundTrip time.Duration
	Rate               int
	Founded            time.Time
	// Nonce must be random, so that no two clusters have one name.
	Nonce [16]byte
}

// Draft returns the unsigned founding plan. Switches are numbered in the network's order. Links
// from a switch to itself are left out, as they can carry no route.
func Draft(spec Spec) (*plan.Genesis, error) { return draft(spec, Options{}) }

func draft(spec Spec, opts Options) (*plan.Genesis, error) {
	if len(spec.Applications) > 0 {
		return nil, errors.New("an application's card needs a grant; leave it out, and add it later with 'cairnctl plan draft --grant'")
	}
	edit, err := networkEdit(spec.Network, spec.Switches)
	if err != nil {
		return nil, err
	}
	roster := &pb.Roster{Epoch: 1, Format: cert.RosterFormat, Threshold: plan.WireCount(cmp.Or(spec.Threshold, len(spec.Operators)/2+1))}
	if opts.Earlier {
		roster.Format = 0
	} else if rules := cmp.Or(opts.Rules, evidence.CurrentRules); rules > evidence.BaseRules {
		edit.Rules = uint32(rules)
	}
	for i, m := range spec.Members {
		roster.Members = append(roster.Members, m.Wire(ident.Member(i+1)))
	}
	for _, key := range spec.Operators {
		roster.Operators = append(roster.Operators, key.Bytes())
	}
	if edit.Roster, err = roster.MarshalVT(); err != nil {
		return nil, err
	}
	edit.Promise = plan.WirePromiseAcross(cmp.Or(spec.Latency, plan.DefaultLatency), cmp.Or(spec.Rate, plan.DefaultRate), spec.RoundTrip)
	edit.Access, edit.Grants, edit.Renumber = spec.Access(), spec.Grants, opts.Seed == 0
	g, err := plan.NewGenesis(&pb.PlanGenesis{Nonce: spec.Nonce[:], Founded: spec.Founded.UnixMicro(), Edit: edit})
	if err != nil {
		return nil, err
	}
	return g, g.Plan.CheckSpelling(nil)
}

func access[R keys.Role](named map[string]keys.Public[R], role pb.PlanAccessRole) (list []*pb.PlanAccess) {
	for _, name := range slices.Sorted(maps.Keys(named)) {
		list = append(list, &pb.PlanAccess{Key: named[name].Bytes(), Role: role, Name: name})
	}
	return list
}

func networkEdit(n *netfile.Network, switchKeys map[string]keys.Public[keys.Switch]) (*pb.PlanEdit, error) {
	edit, index := new(pb.PlanEdit), n.Index()
	number := plan.Numbering(func(name string) (ident.Switch, bool) {
		i, ok := index[name]
		return ident.Switch(i), ok
	})
	for i, s := range n.Switches {
		if index[s.Name] != i {
			return nil, fmt.Errorf("switch %s is listed twice", s.Name)
		}
		if switchKeys[s.Name].IsZero() {
			return nil, fmt.Errorf("switch %s has no public key", s.Name)
		}
		wire := plan.WireSwitch(s)
		wire.Key = switchKeys[s.Name].Bytes()
		edit.Switches = append(edit.Switches, wire)
	}
	for _, l := range n.Links {
		wire, err := number.Link(l)
		if err != nil {
			return nil, err
		}
		if l.A != l.B {
			edit.Wire = append(edit.Wire, wire)
		}
	}
	for _, p := range n.Policies {
		edit.Policies = append(edit.Policies, plan.WirePolicy(p))
	}
	for _, s := range n.Services {
		wire, err := number.Service(s)
		if err != nil {
			return nil, err
		}
		edit.Services = append(edit.Services, wire)
	}
	return edit, nil
}

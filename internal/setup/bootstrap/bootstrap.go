// Package bootstrap founds clusters. [Draft] makes a founding plan from public keys alone. [New] also
// makes every key and signs the plan, for trials and tests.
package bootstrap

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Options says what cluster New makes. The zero value gives seven controllers on the loopback
// address, and two of three operators.
type Options struct {
	// Controllers lists the controllers. If it is empty, Local(N) does, with N 7 unless set.
	Controllers []Controller
	N           int
	// Threshold of the Operators must sign a change. It is a majority unless set.
	Operators, Threshold int
	// Latency, RoundTrip and Rate are the promise.
	Latency, RoundTrip time.Duration
	Rate               int
	// Applications names those that may use the whole network and its hand-overs, with the largest quota.
	Applications []string
	// Founded is the time of version 0. Unless set it is now, or with a Seed the start of 2020.
	Founded time.Time
	// Seed, unless 0, determines every key. Such keys are no secret: use it in tests only.
	// Services then count from 1, so that a test can write their rules.
	Seed uint64
	// Earlier gives the roster the format of earlier releases, so that a Seed founds the cluster of their stored test data.
	Earlier bool
	// Rules are those that the cluster is founded under: the current ones unless set, or with Earlier the base.
	Rules evidence.Rules
}

// Cluster is a founding plan with every private key.
type Cluster struct {
	// Genesis is the signed founding plan, and Plan what it says.
	Genesis []byte
	Plan    *plan.Plan
	// Controllers[i] is the key of member i+1.
	Controllers []keys.Private[keys.Controller]
	// Switches[i] is the key of switch i, which is the network's i-th.
	Switches  []keys.Private[keys.Switch]
	Operators []keys.Private[keys.Operator]
	OnCall    keys.Private[keys.OnCall]
	Reader    keys.Private[keys.Reader]
	// Applications is in the order of the options.
	Applications []Application
}

// Application has a key to sign its writes, and one of its own to read with.
type Application struct {
	Name   string
	Key    keys.Private[keys.Application]
	Reader keys.Private[keys.Reader]
}

// New makes the keys and the signed founding plan of a cluster, in memory.
func New(net *netfile.Network, opts Options) (*Cluster, error) {
	if opts.N < 0 || opts.N > cert.MaxMembers || opts.Operators < 0 || opts.Operators > cert.MaxOperators {
		return nil, fmt.Errorf("a cluster has %d to %d controllers and 1 to %d operators", cert.MinMembers, cert.MaxMembers, cert.MaxOperators)
	}
	random, founded := source(opts.Seed)
	if !opts.Founded.IsZero() {
		founded = opts.Founded
	}
	controllers := opts.Controllers
	if len(controllers) == 0 {
		controllers = Local(cmp.Or(opts.N, 7))
	}
	c := &Cluster{
		Controllers: generate[keys.Controller](random, len(controllers)),
		Operators:   generate[keys.Operator](random, cmp.Or(opts.Operators, 3)),
		OnCall:      generate[keys.OnCall](random, 1)[0],
		Reader:      generate[keys.Reader](random, 1)[0],
		Switches:    generate[keys.Switch](random, len(net.Switches)),
	}
	spec := Spec{
		Network: net, Threshold: opts.Threshold, Latency: opts.Latency, Rate: opts.Rate, RoundTrip: opts.RoundTrip, Founded: founded,
		Keys: Keys{
			Switches: make(map[string]keys.Public[keys.Switch], len(net.Switches)),
			Readers:  map[string]keys.Public[keys.Reader]{"reader": c.Reader.Public()},
			OnCall:   map[string]keys.Public[keys.OnCall]{"oncall": c.OnCall.Public()},
		},
	}
	_, _ = random.Read(spec.Nonce[:]) // It never fails.
	for i, controller := range controllers {
		spec.Members = append(spec.Members, Member{controller, c.Controllers[i].Public(), random.Uint64() | 1})
	}
	for _, key := range c.Operators {
		spec.Operators = append(spec.Operators, key.Public())
	}
	for i, s := range net.Switches {
		spec.Switches[s.Name] = c.Switches[i].Public()
	}
	for _, name := range opts.Applications {
		a, most := Application{name, generate[keys.Application](random, 1)[0], generate[keys.Reader](random, 1)[0]}, plan.Grant{Name: name, Quota: plan.MaxQuota, Sites: []plan.Site{{}, {Port: segment.HandOver}}}
		grant := most.Wire()
		grant.Key, spec.Readers[name] = a.Key.Public().Bytes(), a.Reader.Public()
		c.Applications, spec.Grants = append(c.Applications, a), append(spec.Grants, grant)
	}
	genesis, err := draft(spec, opts)
	if err != nil {
		return nil, err
	}
	for _, key := range c.Operators[:genesis.Plan.Roster().Threshold] {
		genesis.Sign(key)
	}
	c.Genesis, c.Plan = genesis.Bytes(), genesis.Plan
	return c, nil
}

// source returns a cryptographically strong generator, unless there is a seed, and a founding time.
func source(seed uint64) (*mathrand.ChaCha8, time.Time) {
	var key [32]byte
	if seed == 0 {
		_, _ = rand.Read(key[:]) // It never fails.
		return mathrand.NewChaCha8(key), time.Now()
	}
	binary.BigEndian.PutUint64(key[:], seed)
	return mathrand.NewChaCha8(key), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
}

func generate[R keys.Role](random *mathrand.ChaCha8, n int) []keys.Private[R] {
	const perWorker = 256
	seeds, made := make([][32]byte, n), make([]keys.Private[R], n)
	for i := range seeds {
		_, _ = random.Read(seeds[i][:]) // It never fails.
	}
	workers := min(cores.Count(), 1+n/perWorker)
	share := func(first int) {
		for i := first; i < n; i += workers {
			made[i] = keys.FromSeed[R](seeds[i])
		}
	}
	var wg sync.WaitGroup
	for w := 1; w < workers; w++ {
		wg.Go(func() { share(w) })
	}
	share(0)
	wg.Wait()
	return made
}

// Lineage returns the founding roster as a lineage.
func (c *Cluster) Lineage() *cert.Lineage { return cert.NewLineage(c.Plan.Roster()) }

// Signer returns the signer of a founding member.
func (c *Cluster) Signer(id ident.Member) cert.Signer {
	return cert.Signer{Cluster: c.Plan.Cluster(), ID: id, Key: c.Controllers[id-1]}
}

// Sign returns the edit as a change that follows p, signed by enough of c's operators, and handed in for good by its reader.
func (c *Cluster) Sign(p *plan.Plan, edit *pb.PlanEdit) (*plan.Change, error) {
	change, err := p.NewChange(edit, "")
	if err != nil {
		return nil, err
	}
	if len(c.Operators) < p.Roster().Threshold {
		return nil, fmt.Errorf("%d operators must sign, and there are only %d keys", p.Roster().Threshold, len(c.Operators))
	}
	for _, key := range c.Operators[:p.Roster().Threshold] {
		change.Sign(key)
	}
	if p.MayRead(c.Reader.Public().Array()) {
		change.Submit(c.Reader, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	}
	return change, nil
}

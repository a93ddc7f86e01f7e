// Package stage holds what every process of a comparison agrees on: the founded network, the
// addresses and the distances between them.
package stage

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

// Nodes is the size of every cluster.
const Nodes = 7

// Fleets is the number of load generators. Each has one lock and one sender, so a site needs two for the highest rates.
const Fleets = 2 * len(wan.Sites)

// Ports is how many ports a stage takes: three for each node, and one for each pair of them.
const Ports = 3*Nodes + Nodes*Nodes

// Stage is given to each process that the comparison starts.
type Stage struct {
	// Dir holds what install.Trial writes.
	Dir        string
	Host       string
	FirstPort  int
	RoundTrips wan.RoundTrips
	// Timeout is how long CometBFT waits for a proposal, and etcd for its leader.
	Timeout time.Duration
	// Profile, unless empty, is what the names of a node's CPU profiles begin with.
	Profile string
	// Self is a node's member number, and Fleet a load generator's, from 0.
	Self  ident.Member
	Fleet int
}

// Config reads the node's own configuration.
func (s Stage) Config() (*config.Controller, error) {
	return config.LoadController(filepath.Join(s.Dir, fmt.Sprint("c", s.Self), config.ControllerFile))
}

// Lineage reads the founding roster.
func (s Stage) Lineage() (*cert.Lineage, error) {
	return config.ReadTrust(filepath.Join(s.Dir, config.TrustFile))
}

// Plan reads the founding plan.
func (s Stage) Plan() (*plan.Plan, error) {
	lineage, err := s.Lineage()
	if err != nil {
		return nil, err
	}
	return config.ReadGenesis(filepath.Join(s.Dir, config.GenesisFile), lineage)
}

// Sites returns the distances between a roster's addresses.
func (s Stage) Sites(roster *cert.Roster) wan.Map {
	return wan.Map{RoundTrips: s.RoundTrips, SiteOf: wan.RosterSites(func() *cert.Roster { return roster })}
}

// Via returns the address of the proxy that delays one node's connections to another.
func (s Stage) Via(from, to ident.Member) string {
	return fmt.Sprintf("%s:%d", s.Host, s.FirstPort+3*Nodes+int(from-1)*Nodes+int(to-1))
}

// Package config reads and writes the small files that each program starts from: its TOML
// configuration, its private key and its trust file. A path in a configuration is relative to the
// configuration's own folder. The comments on the TOML fields are the text of docs/reference/settings.md.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

const format = 1

// The usual names of files. A configuration that names no key, trust file, founding plan or data
// folder means these.
const (
	ControllerFile = "cairn.toml"
	ClientFile     = "client.toml"
	AgentFile      = "agent.toml"
	MirrorFile     = "mirror.toml"
	KeyFile        = "key"
	TrustFile      = "trust"
	GenesisFile    = "plan"
	DataFolder     = "data"
	ArchiveFolder  = "archive"
)

// Party is what every configuration gives: who this is, and whom it trusts.
type Party[R keys.Role] struct {
	Key     keys.Private[R]
	KeyPath string
	// Trust is the path of the trust file, and Lineage what it holds. Call SaveTrust after following
	// a change of epoch.
	Trust   string
	Lineage *cert.Lineage
}

// Client configures a reader.
type Client = Party[keys.Reader]

// Agent configures the agent of a switch.
type Agent struct {
	Party[keys.Switch]
	// Name is the switch's name in the plan.
	Name string
	// Socket is the path of the bridge's OpenFlow socket.
	Socket string
	// Database is the path of the OVSDB socket, or empty for the one beside Socket.
	Database string
	// State is the path of the file that the agent leaves for its next run.
	State string
	// ReportOnly installs no rules.
	ReportOnly bool
	// TCPOnly sends no datagrams.
	TCPOnly bool
	// KeepAlive is the time between keep-alives on each link, or 0 for the driver's choice.
	KeepAlive time.Duration
	// BFD is the time between BFD packets: 0 for the driver's choice, and -1 for none.
	BFD    time.Duration
	Filter Filter
	// Router says that the switch is a Linux router and no bridge. Interfaces then has the patterns of its ports' names, if any.
	Router     bool
	Interfaces []string
	// Metrics is where to serve the counters, or empty for nowhere.
	Metrics string
}

// Filter is the part of an agent's configuration that an earlier release had for a waypoint.
type Filter struct {
	// From an earlier release, for cairn-agent move: the port that leads to a waypoint's appliance. The agent does not start until it is adopted.
	ToAppliance string `toml:"to_appliance"`
	// The port by which that traffic comes back.
	FromAppliance string `toml:"from_appliance"`
	// It has no effect: a filter always drops the packets that none of its flows takes. Default: false
	DropMisses bool `toml:"drop_filter_misses"`
}

// A bridge's socket and an agent's state are in these folders unless a configuration says otherwise.
const bridgeSockets, agentStates = "/var/run/openvswitch", "/run/cairn-agent"

// Controller configures a controller.
type Controller struct {
	Party[keys.Controller]
	// Path is where the configuration was read from.
	Path string
	Name string
	// DataDir is the data folder, and Genesis the path of the founding plan.
	DataDir, Genesis string
	Listen           Listen
	// Metrics is where to serve metrics and health checks, or empty for nowhere.
	Metrics string
	// KeptBlocks is how many bytes of its newest blocks it keeps on disk for mirrors.
	KeptBlocks int64
}

// defaultKeptBlocksMiB lasts over half an hour at 800 updates a second.
const defaultKeptBlocksMiB = 512

// Listen gives addresses to listen on. An empty one means the controller's address in the roster.
type Listen struct {
	// Where to listen for other controllers, if not at this controller's address in the plan.
	Peer string `toml:"peer"`
	// The same for switches, on both UDP and TCP.
	Switch string `toml:"switch"`
	// The same for readers and applications.
	API string `toml:"api"`
}

// Mirror configures a mirror, which follows the cluster with a reader's key.
type Mirror struct {
	Party[keys.Reader]
	DataDir, Genesis string
	// Listen is where to serve the API and the console. It is DefaultMirrorAddress unless set.
	Listen  string
	Metrics string
	// Archive keeps the whole log, in DataDir.
	Archive bool
	// Hosts lists the names that it answers to, beside localhost and any IP address.
	Hosts []string
	// BGPPeers are sent the topology.
	BGPPeers []BGPPeer
}

// DefaultMirrorAddress is where a mirror listens unless told otherwise.
const DefaultMirrorAddress = "127.0.0.1:7480"

type partyFile struct {
	// The version of this file's format. Default: 1
	Format int `toml:"format"`
	// The file of the private key. Default: "key"
	Key string `toml:"key"`
	// The file that names the controllers. The program rewrites it when they change. Default: "trust"
	Trust string `toml:"trust"`
}

type serverFile struct {
	partyFile
	// The data folder: "data" for a controller and "archive" for a mirror, unless it is set.
	Data string `toml:"data"`
	// The file of the founding plan. Default: "plan"
	Plan string `toml:"plan"`
	// An address at which to serve metrics and health checks, over plain HTTP and to anyone.
	Metrics string `toml:"metrics"`
}

// LoadClient reads a reader's configuration.
func LoadClient(path string) (*Client, error) {
	var f partyFile
	party, err := load[keys.Reader](path, &f, &f)
	if err != nil {
		return nil, err
	}
	return &party, nil
}

// LoadAgent reads an agent's configuration.
func LoadAgent(path string) (*Agent, error) {
	var f struct {
		partyFile
		Filter
		// The switch's name in the plan. Required.
		Name string `toml:"name"`
		// Your Open vSwitch bridge, whose OpenFlow socket is in /var/run/openvswitch. Default: "br0"
		Bridge string `toml:"bridge"`
		// The path of the bridge's OpenFlow socket, in place of its name.
		Socket string `toml:"socket"`
		// The path of the OVSDB socket, if it is not db.sock beside the bridge's.
		Database string `toml:"database"`
		// The file that lets the agent restart without losing a packet, if not one in /run/cairn-agent. It need not outlast a boot.
		State string `toml:"state"`
		// Report ports and flows, and install no rules. Default: false
		ReportOnly bool `toml:"report_only"`
		// Use TLS streams alone, where UDP is barred. It is slower when a controller restarts. Default: false
		TCPOnly bool `toml:"tcp_only"`
		// The time between keep-alives, up to 2,500. Four missed take a link down. The slower end decides. Default: 100
		KeepAliveMS uint16 `toml:"keep_alive_ms"`
		// The time between BFD packets, up to 1,000, or 0 for none. Four missed move traffic to a backup path. Default: 8
		BFDMS *uint16 `toml:"bfd_ms"`
		// Either "ovs", or "linux" for a router, which only reports. Default: "ovs"
		Driver string `toml:"driver"`
		// On a router, patterns for the interfaces to look for neighbours on, such as ["swp*"], if not all.
		Interfaces []string `toml:"interfaces"`
		// An address at which to serve the counters of ports and services, over plain HTTP and to anyone.
		Metrics string `toml:"metrics"`
	}
	party, err := load[keys.Switch](path, &f, &f.partyFile)
	if err != nil {
		return nil, err
	}
	if f.Name == "" {
		return nil, fmt.Errorf(`%s does not name its switch; add name = "..."`, path)
	}
	router := f.Driver == "linux"
	switch {
	case !router && cmp.Or(f.Driver, "ovs") != "ovs":
		return nil, fmt.Errorf(`%s: the driver is "ovs" or "linux", not %.40q`, path, f.Driver)
	case !router && f.Interfaces != nil:
		return nil, fmt.Errorf(`%s lists interfaces, which needs driver = "linux"`, path)
	case router && (f.Bridge+f.Socket+f.Database+f.State+f.Metrics != "" || f.BFDMS != nil || f.Filter != Filter{}):
		return nil, fmt.Errorf(`%s has driver = "linux", and settings of a bridge, its BFD, its metrics or its filter; remove those`, path)
	case f.Bridge != "" && f.Socket != "":
		return nil, fmt.Errorf("%s gives both a bridge and a socket; keep one", path)
	}
	socket := cmp.Or(f.Socket, filepath.Join(bridgeSockets, cmp.Or(f.Bridge, "br0")+".mgmt"))
	if f.Database != "" {
		f.Database = beside(path, f.Database, "")
	}
	var bfd time.Duration
	if f.BFDMS != nil {
		bfd = cmp.Or(time.Duration(*f.BFDMS)*time.Millisecond, -1)
	}
	if socket = beside(path, socket, ""); f.State == "" {
		// Switches of two networks may have one name and one machine, but not one socket.
		whole, err := filepath.Abs(socket)
		if err != nil {
			return nil, err
		}
		f.State = filepath.Join(agentStates, fmt.Sprintf("%s-%08x", filepath.Base(f.Name), crc32.ChecksumIEEE([]byte(whole))))
	}
	return &Agent{party, f.Name, socket, f.Database, beside(path, f.State, ""), f.ReportOnly, f.TCPOnly, time.Duration(f.KeepAliveMS) * time.Millisecond, bfd, f.Filter, router, f.Interfaces, f.Metrics}, nil
}

// LoadController reads a controller's configuration.
func LoadController(path string) (*Controller, error) {
	c, err := LoadNewController(path)
	if err != nil {
		return nil, err
	}
	if c.Lineage, err = ReadTrust(c.Trust); err != nil {
		return nil, err
	}
	return c, nil
}

// LoadNewController reads the configuration of a controller that has no trust file yet. Its Lineage is nil.
func LoadNewController(path string) (*Controller, error) {
	var f struct {
		serverFile
		// The controller's name in the plan. Required.
		Name   string `toml:"name"`
		Listen Listen `toml:"listen"`
		// The disk space for the newest blocks, which mirrors fetch after an outage. Those that an archive lacks
		// are kept besides. With 0 nothing is kept. Default: 512
		KeptBlocksMiB uint32 `toml:"kept_blocks_mib"`
	}
	f.KeptBlocksMiB = defaultKeptBlocksMiB
	party, err := loadKey[keys.Controller](path, &f, &f.partyFile)
	if err != nil {
		return nil, err
	}
	if f.Name == "" {
		return nil, fmt.Errorf(`%s does not name its controller; add name = "..."`, path)
	}
	return &Controller{party, path, f.Name, beside(path, f.Data, DataFolder), beside(path, f.Plan, GenesisFile), f.Listen, f.Metrics, int64(f.KeptBlocksMiB) << 20}, nil
}

// LoadMirror reads a mirror's configuration.
func LoadMirror(path string) (*Mirror, error) {
	var f struct {
		serverFile
		// Where to serve the API, the console and metrics, over plain HTTP and mutual TLS. Default: "127.0.0.1:7480"
		Listen string `toml:"listen"`
		// Keep the whole log in the data folder, for histories and past versions. Default: false
		Archive bool `toml:"archive"`
		// The names that it answers to, beside localhost and IP addresses.
		Hosts []string  `toml:"hosts"`
		BGP   []bgpFile `toml:"bgp_ls"`
	}
	party, err := load[keys.Reader](path, &f, &f.partyFile)
	if err != nil {
		return nil, err
	}
	peers, err := bgpPeers(path, f.BGP)
	if err != nil {
		return nil, err
	}
	listen := cmp.Or(f.Listen, DefaultMirrorAddress)
	return &Mirror{party, beside(path, f.Data, ArchiveFolder), beside(path, f.Plan, GenesisFile), listen, f.Metrics, f.Archive, f.Hosts, peers}, nil
}

// load decodes the file at path into whole, and then reads the files that part of it names.
func load[R keys.Role](path string, whole any, part *partyFile) (p Party[R], err error) {
	if p, err = loadKey[R](path, whole, part); err == nil {
		p.Lineage, err = ReadTrust(p.Trust)
	}
	return p, err
}

// loadKey is load without the reading of the trust file.
func loadKey[R keys.Role](path string, whole any, part *partyFile) (p Party[R], err error) {
	text, err := readText(path)
	if err != nil {
		return p, err
	}
	decodeErr := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(whole)
	if cmp.Or(part.Format, format) != format {
		return p, fmt.Errorf("%s has format %d; this release reads format %d", path, part.Format, format)
	}
	if decodeErr != nil {
		return p, explain(path, decodeErr)
	}
	if strings.HasPrefix(part.Key, "secret-") && strings.Contains(part.Key, ":") {
		return p, fmt.Errorf("%s holds a private key; give the path of the key's file instead", path)
	}
	p.KeyPath = beside(path, part.Key, KeyFile)
	if p.Key, err = ReadKey[R](p.KeyPath); err != nil {
		return p, err
	}
	p.Trust = beside(path, part.Trust, TrustFile)
	return p, nil
}

// explain quotes no line of the file, which may be a secret key given in the wrong place.
func explain(path string, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: %q is not a setting of this program", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return fmt.Errorf("%s: %w", path, err)
}

// beside resolves a path that the configuration at config gives, or else the usual one.
func beside(config, path, usual string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(config), cmp.Or(path, usual))
}

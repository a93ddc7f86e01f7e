package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
)

type moment = time.Duration

const never moment = math.MaxInt64

var began = time.Now()

func now() moment { return time.Since(began) }

type Span struct{ Began, Ended moment }

// Record is all that the judge reads.
type Record struct {
	Links                        []Cable
	LinksAt                      [][]int
	Steps                        [][]Step
	Updates                      []Update
	Signed                       []Report
	Receipts                     []Report
	Certs                        [][]byte
	Trust                        []byte
	Writes                       []Write
	Archived                     []Archived
	Reads                        []*Read
	Watches                      []*Watch
	Diffs                        []Diff
	Stories                      []Story
	Changes                      []Change
	Logged                       []Logged
	Walks                        []Walk
	NWalks                       int
	Episodes                     []Episode
	Outages                      []Span
	Calls                        []Call
	Liars, Blamed, Alarms, Stuck []string
	Overloads                    []string
	Samples                      []Sample
	Complete                     bool
	Carried                      []Carried
	KeepAlive                    time.Duration
	// Gaps has the spans in which each link passed no frame one way.
	Gaps     map[int][]Span
	Mutes    []Mute
	Thefts   []*Theft
	Exits    []Exit
	Returns  []Return
	Remnants []Remnant
	Amnesias []Amnesia
	Drains   []Drain
	Waits    []Wait
	// Rate is that of an even load, or 0.
	Rate int
	// Lines says that the first application's grant names no prefix, and so allows Ethernet lines.
	Lines bool
	// Ending is the last network, and Loads what its links have reserved.
	Ending     State
	Loads      []Load
	PowerCuts  []PowerCut
	Chronicles []Chronicle
	Datings    []Dating
}

var (
	mu  sync.Mutex
	rec = &Record{Gaps: map[int][]Span{}}
)

func add[T any](list *[]T, item T) { mu.Lock(); *list = append(*list, item); mu.Unlock() }

type Cable struct {
	Ends  [2]int
	Floor uint64
}

func (l Cable) beyond(sw int) int { return l.Ends[0] + l.Ends[1] - sw }

const slots = 8

func (r *Record) slot(sw, slot int) int { return len(r.Links) + sw*slots + slot }

type Step struct {
	At    moment
	Value uint64
}
type Update struct {
	Switch, Object, Step int
	Issued, Certified    moment
	Version              uint64
	Forgotten            bool
}
type Pos struct{ Boot, Seq uint64 }

func (p Pos) less(q Pos) bool { return p.Boot < q.Boot || p.Boot == q.Boot && p.Seq < q.Seq }

type Report struct {
	Switch  int
	Pos     Pos
	At      moment
	Version uint64
	Root    [32]byte
}
type Op struct {
	Name   string
	Put    Service
	Remove bool
	Cond   int64 // -1 for none
}
type Service struct {
	Prefix, From, To string
	Revision         uint64
	In, Out          Tenant
	Limits           Limits
	Bandwidth        uint64
}
type Write struct {
	Span
	client.Saved
	ID, App, After, Outcome, Err string
	Ops                          []Op
	Result                       int32
}
type Archived struct {
	App             string
	Number, Version uint64
	Ops             []Op
	Result          int32
	Nonce           uint64
	Entry           [32]byte
	Superseded      bool
}
type LinkV struct {
	Cost, Floor                        uint32
	Up, Usable, Quarantined, Unvouched bool
	StillUp                            string
	Unsteady                           int64
}
type SwitchV struct {
	Region, Role                                                string
	Gen                                                         uint32
	Revoked, Drained, Silent, Absent, Full, Contested, Restored bool
}

// State is what an answer says. A zero value is "not there".
type State struct {
	Links    map[int]LinkV
	Switches map[int]SwitchV
	Flows    map[int]uint64
	Policies map[string]string
	Services map[string]Service
}

func newState() State {
	return State{map[int]LinkV{}, map[int]SwitchV{}, map[int]uint64{}, map[string]string{}, map[string]Service{}}
}

type Route struct {
	Src, Dst, Avoid int
	Cost            uint64
	Path, Ports     []string
}
type Read struct {
	Span
	client.AsOf
	State
	Client, Kind, Err, From, App string
	Linearizable, Last, HasPlan  bool
	At, AtLeast                  uint64
	Streams                      map[int]Pos
	Drains                       []client.Drain
	Routes                       []Route
	Strays                       []string
	Overtaken                    bool
	// Loot lists the switches that have a thief's flows.
	Loot []int
	// Standings has the status of each of Services.
	Standings map[string]Standing
}

func (r *Read) String() string {
	return fmt.Sprintf("%s's %s (%.3f to %.3f s, version %d, stale %v, at %d, from %q)", r.Client, r.Kind, r.Began.Seconds(), r.Ended.Seconds(), r.Version, r.Stale, r.At, r.From)
}

type Delta struct {
	Version       uint64
	Before, After State
}
type Watch struct {
	Who    string
	Base   *Read
	Deltas []Delta
	Until  uint64
	Ended  string
}
type Diff struct {
	From uint64
	Delta
}

// Story is a link's history from an archive.
type Story struct {
	Who     string
	Link    int
	Version uint64
	Events  map[uint64]LinkV
	Missing [][2]uint64
}
type Change struct {
	Span
	Note, Edits, Outcome, Output string
	Version                      uint64
}
type Logged struct {
	Note    string
	Version uint64
}
type Walk struct {
	At                moment
	Path, Filters     []int
	Delivered, Looped bool
	// Links has all that its hops' numbers stand for, and Used those of each hop that take packets.
	Links []int
	Used  [][]int
	Start entries.Start
	Out   Tenant
	Rate  uint64
}
type Episode struct {
	Span
	Mended moment
	What   string
	// Tolerated says that its faults left a quorum of controllers alone. Busy is the share of it in which the cores were.
	Tolerated bool
	Busy      float64
}
type Sample struct {
	At                      moment
	Who                     string
	Pid, KiB, Files, Others int
}

func get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }
func sw(i int) string                         { return "s" + strconv.Itoa(i) }
func port(i int) string                       { return "p" + strconv.Itoa(i) }
func region(i int) string                     { return [...]string{"west", "east", "north", "south"}[i%4] }
func isFirewall(i int) bool                   { return i%7 == 2 }
func number(name string) int {
	if n, err := strconv.Atoi(strings.TrimLeft(name, "sp")); err == nil {
		return n
	}
	return -1
}
func logf(format string, args ...any) {
	fmt.Printf("%7.2f %s\n", now().Seconds(), fmt.Sprintf(format, args...))
}

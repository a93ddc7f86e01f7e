package blackbox

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// moment is the time since the process began. All parties share that clock.
type moment = time.Duration

const never moment = math.MaxInt64

var processBegan = time.Now()

func now() moment { return time.Since(processBegan) }

type span struct{ Began, Ended moment }

func (s span) meets(other span) bool { return s.Began <= other.Ended && other.Began <= s.Ended }

// record is all that the parties outside the cluster did and were told. The judge reads nothing else.
type record struct {
	mu sync.Mutex

	Network network
	// Steps has the true values of each object in turn: a link's cost, or a flow's cookie. 0 is down or absent.
	Steps    [][]step
	Updates  []update
	Signed   []report
	Receipts []receipt
	// Certificates are those of the receipts, and Trust is a reader's file at the end.
	Certificates [][]byte
	Trust        []byte

	Writes []write
	// Archived has the saved writes, as an archiving mirror lists them at the end.
	Archived []archived
	Reads    []read
	Walks    []walk

	Episodes []episode
	// Outages are the spans in which no five controllers were connected. Each recovery follows one.
	Outages, Recoveries []span
	// Lapses are wider: from an outage's first fault until five vote again. Blackouts are those that may have left no honest controller in reach.
	Lapses, Blackouts []span
	// Liars were told to lie. Blamed were convicted, or called liars by a client.
	Liars, Blamed []string
	// Alarms are what nothing in the run should cause: a program that ends by itself, or an agent that cries theft or fork.
	Alarms []string
}

func add[T any](r *record, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

type step struct {
	At    moment
	Value uint64
}

// update is a step, as one switch's agent was told of it.
type update struct {
	Switch, Object, Step int
	Issued, Certified    moment
	Version              uint64
	// Forgotten means that its agent was restarted first. The next one reports it, but has no tag for it.
	Forgotten bool
}

const seqBits = 24

// report is a place in a switch's stream: the boot, and then seqBits for the number within it.
type report struct {
	Switch   int
	Position uint64
	At       moment
}

type receipt struct {
	report
	Version uint64
	Root    [32]byte
}

type outcome string

const (
	saved       outcome = "saved"
	unconfirmed outcome = "unconfirmed"
	failed      outcome = "failed"
)

// write is one call of an application. Its last operation removes the absent service ID, which tells it from all others.
type write struct {
	span
	client.Saved
	ID, Application string
	Operations      []*pb.Operation
	// After is the write that was begun just before it in a batch.
	After   string
	Outcome outcome
	Result  pb.WriteResult
}

type archived struct {
	Write   *pb.Write
	Version uint64
	Result  pb.WriteResult
	// Entry is the hash of the write as it was signed.
	Entry      [32]byte
	Superseded bool
}

// mirrorClient is the one that asks the mirror.
const mirrorClient = 2

// read is one answer, or one update of a watch.
type read struct {
	span
	client.AsOf
	Client       int
	Kind, Err    string
	Linearizable bool
	At, AtLeast  uint64
	// From is the one controller that was asked, if any. Freshness is then its word.
	From string
	// Last means that the load had ended, and every agent had settled.
	Last bool
	// Cancelled means that the load ended during the call.
	Cancelled bool

	Facts map[int]uint64 `json:",omitempty"`
	// Unvouched are the links that routes avoid, as all are just after a recovery.
	Unvouched []int `json:",omitempty"`
	// Streams has the positions of switches.
	Streams map[int]uint64 `json:",omitempty"`
	// Strays are links and flows that no switch has had.
	Strays []string `json:",omitempty"`
	Routes []route  `json:",omitempty"`
	// Services has all the services of some applications.
	Services map[string]services `json:",omitempty"`
}

func (r read) String() string {
	return fmt.Sprintf("client %d's %s from %v to %v, of version %d", r.Client, r.Kind, r.Began, r.Ended, r.Version)
}

type route struct {
	Src, Dst    string
	Cost        uint64
	Path, Ports []string
}

type services map[string]service

type service struct {
	Prefix, From, To string
	Revision         uint64
}

// walk is the way that the installed rules gave a packet at one moment, had all links been up.
type walk struct {
	At     moment
	Prefix string
	Path   []int
	// Filters are the switches that handed it to their filters.
	Filters           []int
	Delivered, Looped bool
}

// episode lasts from its first fault until all controllers vote again.
type episode struct {
	span
	What string
}

// get is for calls that only a fault of the test's own can fail.
func get[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits on one write. MaxWriteSize is for its encoded operations.
const (
	MaxOperations = evidence.MaxOperations
	MaxWriteSize  = evidence.MaxWriteSize - 256
)

var (
	// ErrNotGranted means that the plan does not let the key write. Nothing was saved.
	ErrNotGranted = errors.New("this key may not write")
	// ErrUnconfirmed means that a write was sent, and no saved version was seen to say what came of it.
	// It may have been saved, or may yet be, but only once, and not after a later write with the same key.
	// Every other error of a write means that it changed nothing.
	ErrUnconfirmed = errors.New("the write may or may not be saved")
)

type (
	// Operation puts or removes a service. With IfRevision it needs the service to have that revision, or for 0 to be absent.
	Operation = pb.Operation
	// ServiceSpec is a service as its owner states it.
	ServiceSpec = pb.ServiceSpec
	// ServiceEnd is a switch, or a port of it, or a VLAN on that.
	ServiceEnd = pb.ServiceEnd
	// ServiceConstraints limits the paths that a service may take.
	ServiceConstraints = pb.ServiceConstraints
	// Grant is what the operators allow an application, and how far its writes have been saved.
	Grant = pb.ApplicationInfo
)

// EthernetLine is the Prefix, in a ServiceSpec or a ServiceStatus, of a service that carries every frame between its two ends, both ways.
const EthernetLine = netfile.Line

// WithBandwidth returns the Prefix of a ServiceSpec that reserves so many bits a second for a prefix, or each way for an EthernetLine.
func WithBandwidth(prefix string, bitsPerSecond uint64) string {
	return plan.WithBandwidth(prefix, plan.Rate(bitsPerSecond))
}

// Saved is what a verified receipt says of a write.
type Saved struct {
	// Revision is the write's number. Each service that it changed now has that revision. One that it left as it was
	// keeps its own, which Client.Revision gives.
	Revision uint64
	// Version holds the write, and has that Root. A read that is given AtLeast(Version) sees it.
	Version uint64
	Root    [32]byte
}

// RefusedError is a write that was saved as refused, and so changed no service. It is proved like any other.
type RefusedError struct {
	Result pb.WriteResult
	// Operation is the index of the one that failed.
	Operation int
	Reason    string
}

func (e *RefusedError) Error() string { return "refused: " + e.Reason }

// Grant returns the grant of an application, given its name or the text of its public key.
func (c *Client) Grant(ctx context.Context, application string, options ...ReadOption) (*Grant, AsOf, error) {
	return look(ctx, c, options, question[lookup.Result[*Grant]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Application{Application: application}}, lookup.Application(application),
	})
}

// Revision returns the proved revision of an application's service, or ErrNotFound. For no application it looks among the operators', which all have 0.
func (c *Client) Revision(ctx context.Context, application, name string, options ...ReadOption) (revision uint64, asOf AsOf, err error) {
	revisions, asOf, err := c.Revisions(ctx, application, []string{name}, options...)
	return revisions[name], asOf, err
}

// Revisions is Revision for several services, at one version.
func (c *Client) Revisions(ctx context.Context, application string, names []string, options ...ReadOption) (revisions map[string]uint64, asOf AsOf, err error) {
	grant := new(Grant)
	for _, name := range names {
		if err := netfile.CheckName(name); err != nil {
			return nil, asOf, fmt.Errorf("%w: %w", ErrNotFound, err)
		}
	}
	if application != "" {
		if grant, asOf, err = c.Grant(ctx, application, options...); err != nil {
			return nil, asOf, err
		}
	}
	var ranges []merkle.Range
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		key := fact.ServiceKey(ident.Application(grant.Id), name)
		ranges = append(ranges, merkle.Range{From: key, To: append(slices.Clip(key), 0)})
	}
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		entries, of, err := c.scan(ctx, h.once(), ranges)
		if err != nil {
			return of, err
		}
		revisions = make(map[string]uint64, len(entries))
		for _, e := range entries {
			s, err := plan.DecodeService(e.Value)
			if err != nil {
				return of, err
			}
			revisions[s.Name] = s.Revision
		}
		for _, name := range names {
			if _, found := revisions[name]; !found {
				return of, lookup.UnknownService(&pb.ServicesQuestion{Application: grant.Name, Name: name}, nil)
			}
		}
		return of, nil
	})
	return revisions, asOf, err
}

// Application writes services with one key. It is safe for concurrent use, and should be shared.
// Other processes may hold the key too, though they then slow each other.
type Application struct {
	client *Client
	key    keys.Private[keys.Application]
	// numbering is the loop's own.
	numbering numbering
	begun     chan struct{}

	mu sync.Mutex
	// waiting has the writes that have had no number yet, in order.
	waiting []*write
	pushed  uint64
	running bool
}

// Application returns a writer, given the contents of an application's key file.
func (c *Client) Application(key string) (*Application, error) {
	private, err := keys.ParsePrivate[keys.Application](key)
	if err != nil {
		return nil, fmt.Errorf("application key: %w", err)
	}
	if c.mirror != nil {
		return nil, errors.New("a mirror takes no writes")
	}
	a := &Application{client: c, key: private, begun: make(chan struct{}, 1)}
	a.numbering = numbering{app: a, carriers: carriers{client: c}, arrivals: make(chan arrival), reviews: make(chan review), window: maxInFlight, turns: turns{reach: leastReach}}
	return a, nil
}

// Write saves operations, which apply in order and hold or fail together. It returns once it has verified
// the receipt, and knows that a quorum has its version on disk. With a *RefusedError it returns that receipt too.
func (a *Application) Write(ctx context.Context, operations ...*Operation) (Saved, error) {
	return a.begin(ctx, operations, nil)() // Its caller waits, so any write beside it may go first.
}

// Begin sends a write, and returns a function that does the rest of Write. The caller may then reuse the operations. Writes
// apply in the order in which they began, also when others hold the key. Until a cluster's upgrade to rules version 4 is final, another
// holder, or this program from before a restart, can upset that. Then one that would apply after a later one of its service fails, and changes nothing.
func (a *Application) Begin(ctx context.Context, operations ...*Operation) (wait func() (Saved, error)) {
	services := map[string]bool{}
	for _, o := range operations {
		services[serviceOf(o)] = true
	}
	return a.begin(ctx, operations, services)
}

// begin keeps the write ahead of later ones that name any of some services.
func (a *Application) begin(ctx context.Context, operations []*Operation, services map[string]bool) (wait func() (Saved, error)) {
	own, err := copyOperations(operations)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return func() (Saved, error) { return Saved{}, err }
	}
	w := &write{ctx: ctx, began: time.Now(), operations: own, services: services, left: make(chan struct{}), ended: make(chan struct{})}
	a.push(w)
	select {
	case <-w.left:
	case <-ctx.Done():
		a.drop(ctx.Err(), func(other *write) bool { return other == w })
	}
	return func() (Saved, error) {
		select {
		case <-w.ended:
		case <-ctx.Done(): // The write is seen through all the same, since those after it wait for its number.
		}
		select {
		case <-w.ended:
			return w.saved, w.err
		default:
			return Saved{}, fmt.Errorf("%w: %w", ErrUnconfirmed, ctx.Err())
		}
	}
}

// copyOperations encodes operations, and returns what a controller would read. So a write that it would not take gets no number.
func copyOperations(operations []*Operation) ([]*Operation, error) {
	if len(operations) == 0 || len(operations) > MaxOperations {
		return nil, fmt.Errorf("a write has 1 to %d operations, not %d", MaxOperations, len(operations))
	}
	for i, o := range operations {
		if (o.GetPut() == nil) == (o.GetRemove() == "") {
			return nil, fmt.Errorf("operation %d must either put or remove a service", i)
		}
	}
	body, _ := (&pb.Write{Operations: operations}).MarshalVT() // It never fails.
	if len(body) > MaxWriteSize {
		return nil, fmt.Errorf("a write has at most %d bytes, not %d", MaxWriteSize, len(body))
	}
	entry, err := evidence.Parse(evidence.Wrap(evidence.KindWrite, make([]byte, keys.SignatureSize), body))
	if err != nil {
		return nil, err
	}
	return entry.Write.Operations, nil
}

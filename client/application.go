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
	// ErrUnconfirmed means that a write was sent, and no receipt came. It may have been saved, or may yet be, but only once.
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

// Saved is what a verified receipt says of a write.
type Saved struct {
	// Revision is the write's number. Each service that it changed now has that revision.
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
	grant := new(Grant)
	if err := netfile.CheckName(name); err != nil {
		return 0, asOf, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	if application != "" {
		if grant, asOf, err = c.Grant(ctx, application, options...); err != nil {
			return 0, asOf, err
		}
	}
	key := fact.ServiceKey(ident.Application(grant.Id), name)
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		entries, of, err := c.scan(ctx, h.once(), []merkle.Range{{From: key, To: append(slices.Clip(key), 0)}})
		if len(entries) == 0 {
			return of, cmp.Or(err, lookup.UnknownService(&pb.ServicesQuestion{Application: grant.Name, Name: name}, nil))
		}
		s, err := plan.DecodeService(entries[0].Value)
		revision = s.Revision
		return of, err
	})
	return revision, asOf, err
}

// Application writes services with one key. It is safe for concurrent use, and should be shared.
// Other processes may hold the key too, though they then slow each other.
type Application struct {
	client *Client
	key    keys.Private[keys.Application]
	// turn is held while a write gets its number, and room has a token for each write that awaits its receipt.
	turn, room chan struct{}

	mu sync.Mutex
	// grant gives the next number. It is taken to be right for a time after heard.
	grant *Grant
	next  uint64
	heard time.Time
	// lapsed has the numbers of the writes that were given up, in order.
	lapsed []uint64
	// boarding is the convoy that has yet to leave, if any, and departed when the last one left.
	boarding *convoy
	departed time.Time
	// withheld counts the tokens in room that late writes have left there.
	withheld int
	// carriers is the order in which the members are asked.
	carriers []*peer
	members  *members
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
	return &Application{client: c, key: private, turn: make(chan struct{}, 1), room: make(chan struct{}, maxInFlight)}, nil
}

// Write saves operations, which apply in order and hold or fail together. It returns once it has
// verified the receipt. With a *RefusedError it returns that receipt too.
func (a *Application) Write(ctx context.Context, operations ...*Operation) (Saved, error) {
	return a.Begin(ctx, operations...)()
}

// Begin sends a write, and returns a function, to be called once, that does the rest of Write. Writes
// apply in the order in which they began, unless another holder of the key comes between.
func (a *Application) Begin(ctx context.Context, operations ...*Operation) (wait func() (Saved, error)) {
	landed, err := a.send(ctx, operations, 0)
	return func() (Saved, error) {
		for losses := 1; err == nil; losses++ {
			select {
			case l := <-landed:
				if !errors.Is(l.err, errSuperseded) {
					return l.Saved, l.err
				}
				landed, err = a.send(ctx, operations, losses)
			case <-ctx.Done():
				err = fmt.Errorf("%w: %w", ErrUnconfirmed, ctx.Err())
			}
		}
		return Saved{}, err
	}
}

func checkOperations(operations []*Operation) error {
	if len(operations) == 0 || len(operations) > MaxOperations {
		return fmt.Errorf("a write has 1 to %d operations, not %d", MaxOperations, len(operations))
	}
	for i, o := range operations {
		if (o.GetPut() == nil) == (o.GetRemove() == "") {
			return fmt.Errorf("operation %d must either put or remove a service", i)
		}
	}
	if size := (&pb.Write{Operations: operations}).SizeVT(); size > MaxWriteSize {
		return fmt.Errorf("a write has at most %d bytes, not %d", MaxWriteSize, size)
	}
	return nil
}

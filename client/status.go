package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/placement"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// statusTimeout is how long a controller has to describe itself.
const statusTimeout = time.Second

// Controller is one member of the cluster.
type Controller struct {
	Name, Site, Address string
	// Status is the controller's account of itself, which nobody has verified.
	// It is nil if Err says why there is none.
	Status *pb.ServerStatus
	Err    error
	// Member is its number, as in an Accusation. Unlike a name, it never passes to another controller.
	Member uint32
}

// Membership describes the newest epoch that the client knows.
type Membership struct {
	Cluster string
	Epoch   uint64
	// F controllers may fail or lie, and Quorum must vote for each block.
	F, Quorum int
	// Names lists the controllers.
	Names []string
	// FatalSites lists the sites whose loss would stop writes even if every other controller were well.
	FatalSites []string
}

// Membership returns who the controllers are. It asks nobody: every read keeps it current.
func (c *Client) Membership() Membership {
	m := c.members.Load()
	roster := m.lineage.Roster()
	out := Membership{Cluster: roster.Cluster.String(), Epoch: roster.Epoch, F: roster.F(), Quorum: roster.Quorum()}
	out.FatalSites = placement.Of(roster).Fatal()
	for _, p := range m.peers {
		out.Names = append(out.Names, p.Name)
	}
	return out
}

// Controllers asks every controller to describe itself.
func (c *Client) Controllers(ctx context.Context) []Controller {
	peers := c.members.Load().peers
	all := make([]Controller, len(peers))
	var asking sync.WaitGroup
	for i, p := range peers {
		asking.Go(func() { all[i] = describe(ctx, p) })
	}
	asking.Wait()
	return all
}

// Controller asks one controller to describe itself.
func (c *Client) Controller(ctx context.Context, name string) (*pb.ServerStatus, error) {
	p, err := orWithNewerMembers(ctx, c, func() (*peer, error) { return c.members.Load().named(name) })
	if err != nil {
		return nil, err
	}
	described := describe(ctx, p)
	return described.Status, described.Err
}

func describe(ctx context.Context, p *peer) Controller {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := p.api.Status(ctx, &pb.StatusRequest{})
	return Controller{p.Name, p.Site, p.APIAddress, status, err, uint32(p.ID)}
}

// Version returns the version that a read would be of, with its certificate checked.
func (c *Client) Version(ctx context.Context, options ...ReadOption) (AsOf, error) {
	return c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		_, of, err := c.scan(ctx, h.once(), nil)
		return of, err
	})
}

// SubmitChange sends a signed plan change to every controller. It returns nil
// once f+1 have taken it, so that an honest one will see it through if it can.
// Whether it has committed shows in the plan. Sending it again is safe.
// It adds this reader's signature, with which the operators' change may commit for two minutes.
func (c *Client) SubmitChange(ctx context.Context, change []byte) error {
	ctx, stop := c.untilClosed(ctx)
	defer stop()
	h, err := c.currentHead(ctx)
	if err != nil {
		return err
	}
	if parsed, err := plan.ParseChange(change); err == nil && !parsed.OnCall { // The controllers say what is wrong with any other.
		asOf, err := c.Version(ctx)
		if err != nil {
			return err
		}
		parsed.Submit(c.key, asOf.Time)
		change = parsed.Bytes()
	}
	const submitTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	results := make(chan error, len(h.peers))
	for _, p := range h.peers {
		go func() {
			_, err := p.api.SubmitChange(ctx, &pb.SubmitChangeRequest{Change: change})
			results <- p.failed(err)
		}()
	}
	var refusals []error
	for taken := 0; taken < h.need; {
		if err := <-results; err == nil {
			taken++
		} else if refusals = append(refusals, err); len(h.peers)-len(refusals) < h.need {
			return fmt.Errorf("too few controllers took the change:\n%w", errors.Join(refusals...))
		}
	}
	return nil
}

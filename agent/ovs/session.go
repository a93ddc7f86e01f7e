package ovs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Past this bound frames are lost, and sent again by those who sent them.
const maxQueuedFrames = 4096

// sink is the part of an agent that hears of the bridge.
type sink interface {
	SetPort(agent.Port, agent.Tag) error
	SetFlow(*pb.Flow, agent.Tag) error
	DeleteFlow(*pb.Flow, agent.Tag) error
	Reconcile(agent.Tag)
	Deliver(port string, frame []byte)
	Echoed(port string)
	SetStall(time.Duration)
}

// session is one spell of contact with the bridge, and all that it has said in that time. Only the ledger and the numbers' last names carry
// over to the next, since a restart may have changed every flow and every port's number.
type session struct {
	// conn watches the ports and carries frames, which must not wait behind flows. Bundles go by control.
	conn, control *openflow.Conn
	monitor       *openflow.Monitor
	log           *slog.Logger
	frames        chan openflow.Frame // In is the port to leave by.
	// wake has the writer look for work, and bulkDue reportBulk, and retrusted has watchSettings look at the links and the filter.
	wake, bulkDue, retrusted chan struct{}
	// alarm wakes standInForBFD.
	alarm chan struct{}

	// mu holds up frames, so no work under it grows with the flows that are not Cairn's.
	mu sync.Mutex
	// sink is nil until the session is the bridge's current one.
	sink sink
	// gone says that the bridge has ended the session.
	gone  bool
	ports portTable
	// unnamed has the ports whose whole names are yet to be read.
	unnamed map[openflow.PortNumber]*openflow.Port
	// rules and fences have, by key, the flows of Cairn's tables that bear a service's cookie, and the parts of the fence.
	rules, fences map[string]openflow.Flow
	cache         cache
	waypoint      waypoint
	sentries      sentries
	ledger        ledger
	// refused has, by key, the stand-ins of the ledger's drops that the bridge would not take.
	refused map[string]*pb.Flow
	// gates is nil until the agent's first word, which never comes if it only reports.
	gates []agent.Gate
	// shut has those whose neighbours are to be remembered.
	shut  []agent.Gate
	links map[openflow.PortNumber]link
	// bfd is the time between BFD packets, or NoBFD.
	bfd time.Duration
	// groups has those that this session has written, unless another may have changed them.
	groups map[openflow.GroupID]openflow.Group
	// What is yet to be written to the bridge. Vacated has the port numbers that have lost their ports.
	owed    chores
	queue   queue
	vacated map[openflow.PortNumber]bool
	// missing has the tenants' ports that the bridge is reported to lack, and since when. Pruned is when room was last made there.
	missing map[string]time.Time
	pruned  time.Time
	// asked has the first rules that decisions have lately set, and priorities those that any rule has had.
	asked      map[rule.Match]asked
	priorities map[uint16]bool
	// traits has those that the agent has been told of each port.
	traits map[string][]rule.Trait
	// inFlows has the numbers that a flow has named.
	inFlows map[openflow.PortNumber]bool
	// bulk has the changes of the operator's flows that are yet to be reported.
	bulk []openflow.Change
}

// serve writes to the bridge until the connection or ctx ends or the bridge turns unfit, and returns why.
func (s *session) serve(ctx context.Context, d *driver, c *Config) error {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer s.control.Close()
	defer s.conn.Close()
	defer s.monitor.Close()
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	unfit := make(chan error, 2)
	helpers.Go(func() { unfit <- s.watchSettings(watching, d, c) })
	written := make(chan struct{})
	helpers.Go(func() {
		defer close(written)
		s.writeFlows(ctx, !c.ReportOnly)
	})
	if s.bfd != NoBFD {
		helpers.Go(func() { s.standInForBFD(watching) })
	}
	helpers.Go(s.reportBulk)
	if s.cache.daemon != "" {
		helpers.Go(func() { unfit <- s.sweepCache(watching, !c.ReportOnly) })
	}
	for {
		select {
		case err := <-unfit:
			return err
		case f := <-s.frames:
			_ = s.conn.Send(f.In, f.Data) // Done tells of a failure.
		case <-s.conn.Done():
			return s.conn.Close()
		case <-s.control.Done():
			return s.control.Close()
		case <-s.monitor.Done():
			return s.monitor.Close()
		case <-ctx.Done():
			// The agent's last frames ask its neighbours to wait for it.
			for len(s.frames) > 0 {
				f := <-s.frames
				_ = s.conn.Send(f.In, f.Data)
			}
			<-written
			return s.conn.Sync()
		}
	}
}

package replica

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Machine is a controller without its clock, sockets and disk. One goroutine at a time passes
// in every event that is ready, calls Flush, and carries out the effects. It also calls Flush once
// at the start, and at Effects.Wake.
type Machine interface {
	Step(now time.Time, event Event)
	Flush(now time.Time) Effects
}

// Config is what a replica needs besides its stored state.
type Config struct {
	Signer cert.Signer
	// Workers is how many jobs the driver runs at once.
	Workers int
	// Seed is the source of nonces. It must be secret, and new at every start.
	Seed [32]byte
	// Watermark is the last that the driver kept, or zero if the machine has started since.
	Watermark durable.Watermark
	// Host is where the controller runs, or nil if its disk cannot be taken elsewhere.
	Host *pb.Host
	// Meets says that a Met will follow the start, and each rise of Status.Round.
	Meets bool
	// Held, unless it is empty, says why the controller must not vote in its present epoch. It starts halted.
	Held string
	// HeldUntil is the first epoch whose recovery ends that halt. With 0, any recovery does.
	HeldUntil uint64
	// Replayed is the final blocks in the log. Witnesses' certificates are compared with theirs too.
	Replayed []durable.Final
	// Wall gives the time of day at one of the driver's times. A time from the system's clock holds
	// both, so only a driver with a made-up clock that can be stepped needs to set it.
	Wall func(now time.Time) time.Time
}

// Event is something that happened. Besides the types below, jobs return events of their own.
type Event interface{ event() }

// Received is a message from the peer that TLS identified. Nobody may change it afterwards.
type Received struct {
	From    ident.Member
	Message *pb.PeerMessage
}

// HungUp says that a peer has closed the connection that its messages came by, after the last of them.
type HungUp struct{ From ident.Member }

// BulkDown lists the peers that Bulk envelopes cannot reach, until the next one.
type BulkDown struct{ Peers []ident.Member }

// Abused says that a peer has sent what its connection could not take: a malformed message.
type Abused struct {
	From ident.Member
	Err  error
}

// Introduced is a change of epoch that somebody other than a connected peer has proved to be in effect.
type Introduced struct{ Change *pb.EpochChange }

// Met says that the driver has tried once to meet each other controller, and has passed on what they told it.
type Met struct{ Round uint64 }

// Witnessed is the newest certificate of a switch or a reader, unverified.
type Witnessed struct{ Certificate *pb.Certificate }

// Recalled is the next certificate in the controller's kept blocks from the height of one of Effects.Unsettled, whose block
// is not the kept one. Neither is verified.
type Recalled struct{ Kept, Shown *pb.Certificate }

// Vouched says that the data folder is no old copy, on the word of an operator or of the command that has just made it.
type Vouched struct{}

// Submitted is a report from the switch that it names, or a plan change from an operator.
type Submitted struct{ Entry *evidence.Entry }

// Insisted is a plan change that was given on the controller's own machine. One that votes takes it even while it refuses writes.
type Insisted struct{ Entry *evidence.Entry }

// Synced says that the records of every Effects up to the one with this Sync number are durable.
type Synced struct{ Sync uint64 }

// CheckpointDue asks for an Effects.Checkpoint, because the log has grown.
type CheckpointDue struct {
	// Repeated says that the driver will ask again, so a controller that has just started may first catch up.
	Repeated bool
}

// Checkpointed says that the snapshot of this version is durable.
type Checkpointed struct{ Version uint64 }

func (Received) event()      {}
func (HungUp) event()        {}
func (BulkDown) event()      {}
func (Abused) event()        {}
func (Introduced) event()    {}
func (Met) event()           {}
func (Witnessed) event()     {}
func (Recalled) event()      {}
func (Vouched) event()       {}
func (Insisted) event()      {}
func (Submitted) event()     {}
func (Synced) event()        {}
func (CheckpointDue) event() {}
func (Checkpointed) event()  {}

// Effects is what the driver must do. Nothing in it may be changed.
type Effects struct {
	// Send may go at once: the replica holds back whatever must wait for the disk. Messages may be lost.
	Send []Envelope
	// Store is appended to the log, in order. If Sync is not 0 the log is then synced, and Synced follows.
	Store []*pb.Record
	Sync  uint64
	// Watermark may come with a Sync. The driver moves its own Towards it before it appends Store, and to it before Synced.
	Watermark *durable.Watermark
	// Checkpoint starts after Store is appended and before any later records are. Checkpointed
	// follows, and there is no other until then.
	Checkpoint *durable.State
	Jobs       []Job
	// Commits are the versions that became final, oldest first.
	Commits []Commit
	// Shown are the commits that readers may now be given, and Saved those that switches may, since a quorum has them on
	// disk. Each list ends in a certificate. Where one leaves commits out, the next is CaughtUp and has no blocks.
	Shown, Saved []Commit
	Refusals     []Refusal
	Offences     []Offence
	// DroppedChange says that a change of the plan has been given up, and that the lane has started afresh without it.
	DroppedChange bool
	// Carried lists the reports that have been verified in peers' lanes.
	Carried [][]Carried
	// Unsettled are witnesses' certificates, unverified, that only the kept blocks can tell from a fork. Recalled may follow.
	Unsettled []*pb.Certificate
	// Status is the replica's state after these commits.
	Status Status
	// Wake is when to call Flush if nothing happens sooner.
	Wake time.Time
}

// Carried names a report that is in a lane.
type Carried struct {
	Switch ident.Switch
	evidence.Position
}

// Envelope is a message and its receivers.
type Envelope struct {
	To      []ident.Member
	Message *pb.PeerMessage
	// Bulk messages must not delay others.
	Bulk bool
}

// Job is work for another goroutine. Every job must be run, and its event passed to Step.
type Job struct {
	Run      func() Event
	Priority Priority
	// Entries counts the peers' entries that it checks, so that the simulator can charge for them.
	Entries int
}

// Priority says which jobs run first.
type Priority int

// The priorities, lowest first.
const (
	Normal Priority = iota
	// Urgent jobs hold up a vote.
	Urgent
	// Serial jobs make a block. Each waits for the one before, so they are best run one at a time, in order.
	Serial
)

// Commit is a version that became final.
type Commit struct {
	// Head has no certificate if the version became final through a later one in the same Effects.
	Head durable.Head
	// Blocks lead from the previous commit to this one. Normally there is one; there are several, or
	// none, after catching up or at the start, and then Switches is nil and CaughtUp is set.
	Blocks   []*pb.Block
	CaughtUp bool
	// Kept is the same blocks, encoded.
	Kept []catchup.Kept
	// Switches lists the reporters in the block, with repeats.
	Switches []ident.Switch
}

// ErrBusy refuses an entry for lack of room. It may be sent again.
var ErrBusy = errors.New("the controller is busy")

// ErrStale refuses an entry because the controller is not in touch with a quorum.
var ErrStale = errors.New("the controller is not in touch with a quorum")

// Refusal says why a submitted entry was not taken, or was dropped as invalid.
type Refusal struct {
	Entry *evidence.Entry
	Err   error
}

// Offence is bad input from a peer, to be recorded against it.
type Offence struct {
	Member ident.Member
	Err    error
	// Doubtful is set if an honest peer that lags far behind might have sent it too.
	Doubtful bool
}

// Phase says whether a controller votes, and if not, why.
type Phase string

// The phases.
const (
	Probing    Phase = "probing"
	CatchingUp Phase = "catching up"
	Rejoining  Phase = "rejoining"
	Voting     Phase = "voting"
	// Halted means that the controller has stopped until a recovery.
	Halted Phase = "halted"
	// Outside means that the newest known roster does not list the controller.
	Outside Phase = "not a member"
)

// Status describes a replica.
type Status struct {
	Phase Phase
	// Why explains a phase other than Voting, with its progress, or warns of what hinders voting.
	Why string
	// Absent is set while its phase is Voting, but its votes are too late to count.
	Absent bool
	// Unvouched is set while all that it waits for is more peers, or else a Vouched.
	Unvouched bool
	Lineage   *cert.Lineage
	Term      uint64
	Leader    ident.Member
	// Newest is the highest commit certificate that it knows of in the epoch, or nil.
	Newest *pb.Certificate
	// VoidOrder says why the controller has refused a signed recovery order, if it has.
	VoidOrder error
	// Outlived, unless it is 0, is the time of a lost version that the old controllers saved after the loss which a recovery's
	// order accepts, and that has not voided the order here. It is the earliest that has been shown.
	Outlived int64
	// Lost, unless it is nil, is what the controller has saved, and an order that it knows of neither keeps nor gives up.
	Lost *Loss
	// Round numbers the meetings that the controller has asked for.
	Round uint64
	// Complaint says why the controller is complaining about the term, if it is.
	Complaint pace.ComplaintReason
	// Unable lists the peers that cannot be counted on to carry reports: they are silent, not listened to, not voting or far behind.
	Unable []ident.Member
	// QuorumTrip is the round trip to a quorum.
	QuorumTrip time.Duration
	// CutOff lists the peers whose messages are all dropped, so that the driver need not read them.
	CutOff []ident.Member
	// Confirmed is a time before which nothing was saved that the backed commits so far lack.
	Confirmed time.Time
	// FreshUntil is when answers turn stale, unless a later status moves it.
	FreshUntil time.Time
	// WritableUntil is when writes are refused. It is later than FreshUntil only while versions wait for the disks.
	WritableUntil time.Time
	// Votes counts the prepare and commit votes sent since the start.
	Votes uint64
	// Deadline is the time that the leader is given, T.
	Deadline time.Duration
	// Surge is set while the switches send far more than the promised rate.
	Surge bool
	// Pending counts the entries that it has taken as a home, and that are not yet final. PendingWrites of them are applications'.
	Pending, PendingWrites int
	Peers                  []Peer
}

// Peer is what a replica has heard from another.
type Peer struct {
	ID        ident.Member
	Heard     time.Time
	RoundTrip time.Duration
	Voting    bool
	// HalfConnected is set while it is heard, but no long batch passes either way. It does not count as Voting then.
	HalfConnected bool
	// Missed has the members whose votes it says that it does not get.
	Missed []uint32
}

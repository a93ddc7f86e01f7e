package reporter

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Tag is a driver's name for one change, by which it hears that the change is saved. 0 asks for no word.
type Tag uint64

// Receipt is checked proof of how far a switch's stream is saved.
type Receipt struct {
	// Home is the controller that sent it.
	Home           ident.Member
	Epoch, Version uint64
	Root           ident.Hash
	// Position is that of the newest saved report, and Hash the stream's running hash after it.
	Position evidence.Position
	Hash     ident.Hash
	// Certificate is an encoded pb.Certificate for Root. Proof leads from Root to the stream, and to
	// whatever else Scope names.
	Certificate, Proof []byte
	Scope              *pb.RecordScope
}

// Observer hears what a switch's agent does. Calls come one at a time. They must not block, nor
// change their arguments, which they may keep.
type Observer interface {
	// Signed gives each report once, as the log would hold it.
	Signed(at evidence.Position, entry []byte)
	// Sent says that a report was queued for a home, perhaps not for the first time.
	Sent(home ident.Member, at evidence.Position)
	// Refused passes on a home's refusal, which may be a lie. One that comes before the boot report names no report.
	Refused(home ident.Member, refusal *pb.ReportRefusal)
	// Saved gives each receipt that confirms more of the stream.
	Saved(Receipt)
	// Certified says that a version shows the tagged change, or a later one that replaced it.
	Certified(tag Tag, version uint64)
	// Problem reports trouble that the agent works around. The home is 0 if none is involved.
	Problem(home ident.Member, err error)
}

// NopObserver ignores everything. Embed it to implement part of Observer.
type NopObserver struct{}

// Signed implements Observer.
func (NopObserver) Signed(evidence.Position, []byte) {}

// Sent implements Observer.
func (NopObserver) Sent(ident.Member, evidence.Position) {}

// Refused implements Observer.
func (NopObserver) Refused(ident.Member, *pb.ReportRefusal) {}

// Saved implements Observer.
func (NopObserver) Saved(Receipt) {}

// Certified implements Observer.
func (NopObserver) Certified(Tag, uint64) {}

// Problem implements Observer.
func (NopObserver) Problem(ident.Member, error) {}

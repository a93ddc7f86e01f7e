package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// KeptOutcomes is how many of an application's newest writes have their outcomes in the view.
const KeptOutcomes = 1 << 16

// writesPerEpoch is more writes than an application could make in years. A recovery moves every
// application's position to this many times its epoch, so what was signed for the lost versions is a replay.
const writesPerEpoch = 1_000_000_000_000

// Writer is how far an application's writes have been saved.
type Writer struct {
	// Position is one less than the number that its next write must have.
	Position uint64
	// Operations counts those of all its saved writes, refused ones too.
	Operations uint64
	// Searched counts the steps of its long searches for conflicts in one Second of block time.
	Second, Searched uint64
	// Swept is the Place at which the sweep of its tombstones goes on.
	Swept uint64
}

// Append appends the writer's record.
func (w *Writer) Append(dst []byte) []byte {
	return appendNumbers(dst, w.Position, w.Operations, w.Second, w.Searched, w.Swept)
}

func decodeWriter(value []byte) (Writer, error) {
	d := decoder{rest: value}
	w := Writer{d.number(), d.number(), d.number(), d.number(), d.number()}
	return w, d.end()
}

// Outcome is what came of a saved write. With a certificate and its proof, it is the write's receipt.
type Outcome struct {
	Number uint64
	// Entry is the hash of the whole entry. If it is not the sender's, another holder of the key took that number.
	// It is zero for a write that did nothing because another holder had come between.
	Entry ident.Hash
	// Refusal is 0 if the write was applied. Otherwise Operation is the index of the one at fault, and Detail
	// may have the service's revision, or the service that takes its traffic.
	Refusal   plan.Refusal
	Operation int
	Detail    string
	// Result and Reason are not stored. DecodeOutcome derives them from those.
	Result pb.WriteResult
	Reason string
}

// Append appends the outcome's record.
func (o *Outcome) Append(dst []byte) []byte {
	return appendText(appendNumbers(append(dst, o.Entry[:]...), o.Number, uint64(o.Refusal), uint64(o.Operation)), o.Detail)
}

// DecodeOutcome reads an outcome's record.
func DecodeOutcome(value []byte) (o Outcome, err error) {
	d := decoder{rest: value}
	copy(o.Entry[:], d.take(uint64(len(o.Entry))))
	o.Number, o.Refusal, o.Operation, o.Detail = d.number(), plan.Refusal(d.number()), int(d.number()), string(d.bytes())
	if o.Result, o.Reason = o.Refusal.Result(), o.Refusal.Error(); o.Detail != "" {
		o.Reason += ": " + o.Detail
	}
	return o, d.end()
}

func applicationKey(app ident.Application, part byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 16), areaApplication), uint32(app)), part)
}

// WriterKey returns the key of an application's Writer.
func WriterKey(app ident.Application) []byte { return applicationKey(app, partWriter) }

// RunKey returns the key of the number at which an application's newest run of writes began. It has eight bytes, big-endian.
func RunKey(app ident.Application) []byte { return applicationKey(app, partRun) }

// OutcomeKey returns the key of a write's Outcome, which a later one takes over.
func OutcomeKey(app ident.Application, number uint64) []byte {
	return binary.BigEndian.AppendUint16(applicationKey(app, partOutcomes), uint16(number%KeptOutcomes))
}

// ServicesPrefix returns the prefix of the keys of all applications' services.
func ServicesPrefix() []byte { return []byte{areaService} }

// ServiceKey returns the key of the record that plan.DecodeService reads. With no name, that is the prefix of all the owner's.
func ServiceKey(owner ident.Application, name string) []byte {
	if owner == 0 {
		return PlanKey(plan.ServiceKey(name))
	}
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 5+len(name)), areaService), uint32(owner)), name...)
}

// Grant reads the grant of the application with a name. It gives nil if there is none.
func (r *Reader) Grant(name string) *plan.Grant {
	number, ok := record(r, PlanKey(plan.GrantNameKey(name)), plan.DecodeName)
	if !ok {
		return nil
	}
	app := ident.Application(number)
	g, _ := record(r, PlanKey(plan.GrantKey(app)), func(value []byte) (*plan.Grant, error) { return plan.DecodeGrant(app, value) })
	return g
}

// Grants reads every application's grant, by number.
func (r *Reader) Grants() []*plan.Grant {
	return page(r, PlanKey(plan.GrantsKey()), nil, plan.MaxGrants, func(key, value []byte) (*plan.Grant, error) {
		return plan.DecodeGrant(ident.Application(binary.BigEndian.Uint32(key[len(key)-4:])), value)
	}).Items
}

// Writer reads how far an application's writes have been saved, under the plan with that head.
func (r *Reader) Writer(head *plan.Head, app ident.Application) Writer {
	w, _ := record(r, WriterKey(app), decodeWriter)
	if head != nil {
		w.Position = max(w.Position, head.Roster.LastRecovery*writesPerEpoch)
	}
	return w
}

// Outcome reads what came of an application's write, if that is saved and among the newest KeptOutcomes.
func (r *Reader) Outcome(app ident.Application, number uint64) (Outcome, bool) {
	if o, ok := record(r, OutcomeKey(app, number), DecodeOutcome); ok && o.Number == number {
		return o, true
	}
	return Outcome{}, false
}

// Services reads a page of an owner's services, in byte order of name.
func (r *Reader) Services(owner ident.Application, from []byte, limit int) Page[plan.Service] {
	return page(r, ServiceKey(owner, ""), from, limit, func(_, value []byte) (plan.Service, error) { return plan.DecodeService(value) })
}

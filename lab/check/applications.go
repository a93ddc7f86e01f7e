package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// application is a grant, with the key of each generation, and what the log has saved under it.
type application struct {
	*pb.PlanGrant
	id  uint32
	key key

	position, operations, second, searched, swept uint64
	services                                      map[string]*service
	// run is the number of the last write that began one.
	run uint64
	// ends counts its services at each switch, and tombstones has the places of its removed ones, in order.
	ends       map[uint32]uint32
	tombstones []uint64
	saved      map[uint64]savedWrite
	// guest has the circuits that another owner had first.
	guest map[circuit]bool
}

type savedWrite struct {
	// entry is zero for one that came out of its order.
	entry   hash
	content hash
	version uint64
	refusal refusal
}

func (a *application) generation() uint32 { return uint32(len(a.Key) / 32) }

// grant follows an edit of the plan.
func (p *plan) grant(e *pb.PlanGrant) {
	a := p.applications[e.Name]
	if a == nil {
		a = &application{id: uint32(len(p.applications) + 1), services: map[string]*service{}, ends: map[uint32]uint32{}, saved: map[uint64]savedWrite{}, guest: map[circuit]bool{}}
		p.applications[e.Name] = a
	}
	if len(e.Key) > 0 {
		a.key = parseKey(e.Key)
	}
	a.PlanGrant = &pb.PlanGrant{
		Name: e.Name, Key: slices.Concat(a.GetKey(), e.Key), Revoked: e.Revoked || a.GetRevoked() && len(e.Key) == 0, Sites: e.Sites, Prefixes: e.Prefixes,
		Services: cmp.Or(e.Services, 10_000), ServicesPerSwitch: cmp.Or(e.ServicesPerSwitch, 1000), Rate: cmp.Or(e.Rate, 1000), Bandwidth: e.Bandwidth,
	}
	p.facts.set("g"+string(fourBytes(a.id)), true, encoded(a.PlanGrant))
	p.facts.set("m"+e.Name, true, fourBytes(a.id))
}

// contentOf names what a write asks for, whatever its number.
func contentOf(w *pb.Write) hash {
	return sha256.Sum256(encoded(&pb.Write{Application: w.GetApplication(), Operations: w.GetOperations()}))
}

func (o *others) playWrite(b *block, entry []byte) error {
	w, m := new(pb.Write), o.model
	signature, body, err := splitSigned(entry)
	if err = cmp.Or(err, w.UnmarshalVT(body)); err != nil {
		return err
	}
	a := m.plan.applications[w.Application]
	if a == nil || a.Revoked || w.Generation != a.generation() {
		return errors.New("the write is under a key that may not speak")
	}
	o.expectSigned(a.key, "write", sha256.Sum256(body), signature, func() {
		o.violate(Evidence, "version %d holds write %d of %s, whose signature is false", b.version(), w.Number, w.Application)
	})
	if after := max(a.position, m.plan.roster.GetLastRecovery()*1e12); w.Number != after+1 {
		o.violate(Order, "version %d holds write %d of %s, right after write %d", b.version(), w.Number, a.Name, after)
	}
	charge := max(1, len(w.Operations), len(entry)/256)
	if a.second != uint64(m.time/1e6) {
		a.searched = 0
	}
	a.position, a.operations, a.second = w.Number, a.operations+uint64(charge), uint64(m.time/1e6)
	m.sweep(a, 2*charge)
	id := sha256.Sum256(entry)
	if m.rules > baseRules && len(w.Operations) > 0 && !m.inOrder(a, w) {
		id, w.Operations = hash{}, nil
	}
	refused, operation, detail := m.transact(a, w.Operations)
	a.saved[w.Number] = savedWrite{id, contentOf(w), b.version(), refused}
	outcome := slices.Concat(id[:], numbers(w.Number, uint64(refused), uint64(operation)), text(detail))
	m.book.records[string(binary.BigEndian.AppendUint16(numberedKey(applicationArea, a.id, outcomePart), uint16(w.Number)))] = outcome
	return nil
}

// inOrder reads what a write's nonce says must have come before it, and notes a run that it begins.
func (m *model) inOrder(a *application, w *pb.Write) bool {
	const runPart = 5
	switch nonce := binary.BigEndian.AppendUint64(nil, w.Nonce); string(nonce[:4]) {
	case "foll":
		before := a.saved[w.Number-1].entry
		return before != hash{} && string(before[:4]) == string(nonce[4:])
	case "leap":
		if open := w.Nonce % 1024; a.run > 0 && (a.run+open >= w.Number || open == 1023) {
			return false
		}
	}
	a.run = w.Number
	m.book.records[string(numberedKey(applicationArea, a.id, runPart))] = binary.BigEndian.AppendUint64(nil, a.run)
	return true
}

// checkWrites holds the applications' calls against the whole log. A receipt must be of the log's write, and a call is saved at most once.
func (c *checker) checkWrites() {
	calls := map[hash]int{}
	recorded := map[string]bool{}
	c.record.each(history.Writers, func(f *file, rec *history.Record) {
		call := rec.GetWrote()
		w, content := call.GetWrite(), contentOf(call.GetWrite())
		a := cmp.Or(c.model.plan.applications[w.GetApplication()], new(application))
		if recorded[a.GetName()] = f.ended; call.Error == "" || call.Unconfirmed {
			calls[content]++
		}
		if call.Error != "" {
			return
		}
		c.count("receipts of writes", 1)
		switch saved, at := a.saved[w.GetNumber()], c.index(call.Version); {
		case at == len(c.log) || hashOf(call.Root) != c.log[at].Root:
			c.violate(Saved, "%s has a receipt at version %d with another root than the log's", w.GetApplication(), call.Version)
		case saved.content != content || saved.version > call.Version:
			c.violate(Saved, "%s has a receipt for write %d, which the log does not hold by version %d", w.GetApplication(), w.GetNumber(), call.Version)
		case saved.refusal.result() != call.Result:
			c.violate(Saved, "%s was told %v of write %d, which should be %v", a.Name, call.Result, w.Number, saved.refusal.result())
		}
	}, history.OfWrote)
	for name, a := range c.model.plan.applications {
		filler := contentOf(&pb.Write{Application: name})
		for number, saved := range a.saved {
			if calls[saved.content]--; recorded[name] && calls[saved.content] < 0 && saved.content != filler {
				c.violate(Order, "write %d of %s repeats a call, or saves one that was said to have changed nothing", number, name)
			}
		}
	}
}

// bandwidth is the sum of its services'.
func (a *application) bandwidth() (sum uint64) {
	for _, s := range a.services {
		sum += s.Bandwidth
	}
	return sum
}

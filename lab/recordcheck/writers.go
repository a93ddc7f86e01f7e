package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type app struct {
	name, card     string
	quota, holders int
	key            atomic.Pointer[string]
	lastSaved      atomic.Int64
}

var apps = []*app{{name: "shop", quota: 30, holders: 2}, {name: "bank", quota: 14, holders: 1}}

func (a *app) terms(quota int) string {
	terms := fmt.Sprintf("%s,anywhere,hand-over,services=%d", a.name, quota)
	if !rec.sellsLines(a) {
		terms += fmt.Sprint(",prefix=", applications)
	}
	return terms
}

func (r *Record) sellsLines(a *app) bool { return r.Lines && a == apps[0] }

func fromWire(operations []*pb.Operation) (ops []Op) {
	for _, o := range operations {
		op := Op{Name: o.Remove, Remove: true, Cond: -1}
		if o.Put != nil {
			op = Op{Name: o.Put.Name, Put: serviceOf(o.Put, 0), Cond: -1}
		}
		if o.IfRevision != nil {
			op.Cond = int64(*o.IfRevision)
		}
		ops = append(ops, op)
	}
	return ops
}

// write is one holder of a key. It keeps its Application for as long as the key is the same.
func (a *app) write(ctx context.Context, r *reader, rng *rand.Rand) {
	var key *string
	var writer *client.Application
	var after string
	believed := map[string]uint64{}
	for ; ctx.Err() == nil; time.Sleep(*think) {
		if lull.Load() {
			continue
		}
		if next := a.key.Load(); next != key {
			key, writer, after = next, get(r.Application(*next)), ""
		}
		ctx, cancel := context.WithTimeout(ctx, pick(rng, 30*time.Millisecond, 2*time.Second, time.Minute, time.Minute, time.Minute))
		size := pick(rng, 1, 1, 2, 6)
		writes, waits := make([]Write, size), make([]func() (client.Saved, error), size)
		for i := range writes {
			w := Write{Span: Span{Began: now()}, ID: fmt.Sprintf("w%x", rng.Uint64()), App: a.name}
			var operations []*pb.Operation
			for range pick(rng, 1, 1, 2, 4) {
				n := rng.IntN(2 * a.quota)
				end := func() *pb.ServiceEnd { return &pb.ServiceEnd{Switch: sw(rng.IntN(len(rec.LinksAt)))} }
				o := &pb.Operation{Put: &pb.ServiceSpec{Name: fmt.Sprint("n", n), Prefix: fmt.Sprintf("10.%d.%d.0/24", a.holders, n), From: end(), To: end()}}
				if adorn(rng, o.Put); *withLines && rng.IntN(3) == 0 && (rec.sellsLines(a) || rng.IntN(10) == 0) {
					makeLine(rng, o.Put)
				}
				if luck := rng.IntN(100); luck < 45 {
					o = &pb.Operation{Remove: o.Put.Name}
				} else if luck < 47 && !rec.sellsLines(a) {
					o.Put.Prefix = "198.51.100.0/24"
				} else if luck < 55 && *constraints {
					operations = append(operations, twin(o.Put, fmt.Sprint("n", n^1), fmt.Sprintf("10.%d.%d.0/24", a.holders, n^1)))
				}
				if *bandwidth && o.Put != nil {
					if rate := drawBandwidth(rng); rate > 0 {
						o.Put.Prefix = client.WithBandwidth(o.Put.Prefix, rate)
					}
				}
				if revision := believed[fmt.Sprint("n", n)]; rng.IntN(4) == 0 {
					o.IfRevision = &revision
				}
				operations = append(operations, o)
			}
			operations = append(operations, &pb.Operation{Remove: w.ID})
			w.Ops, w.After, after = fromWire(operations), after, w.ID
			writes[i], waits[i] = w, writer.Begin(ctx, operations...)
		}
		for i, w := range writes {
			var err error
			var refusal *client.RefusedError
			w.Saved, err = waits[i]()
			switch w.Ended = now(); {
			case err == nil:
				w.Outcome, w.Result = "saved", 1
				if i == len(writes)-1 {
					go waitInForce(writer, w)
				}
				for _, o := range w.Ops[:len(w.Ops)-1] {
					if believed[o.Name] = w.Revision; o.Remove {
						believed[o.Name] = 0
					}
				}
			case errors.As(err, &refusal):
				w.Outcome, w.Result = "saved", int32(refusal.Result)
			case errors.Is(err, client.ErrUnconfirmed):
				w.Outcome, w.Err = "unconfirmed", err.Error()
			default:
				w.Outcome, w.Err = "failed", err.Error()
			}
			if add(&rec.Writes, w); w.Outcome == "saved" {
				a.lastSaved.Store(int64(w.Began))
			}
		}
		cancel()
	}
}

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	deskMu  sync.Mutex
	serial  atomic.Int64
	rekeyed sync.Map
	// busy is held by whatever takes a switch or an application out of use for a while.
	busy sync.RWMutex
)

func sign(kind, file string) error {
	for i := 1; i <= 2; i++ {
		if err := try("%s sign %s --key t/operators/operator%d.key", kind, file, i); err != nil {
			if err = try("%s sign %s --key t/operators/operator%d.key --force", kind, file, i); err != nil {
				return err
			}
		}
	}
	return nil
}

// change drafts, signs and applies once.
func change(label, edits string) error { return draftAndApply("plan draft --force", label, edits) }

func draftAndApply(draft, label, edits string) error {
	deskMu.Lock()
	defer deskMu.Unlock()
	c := Change{Span: Span{Began: now()}, Note: fmt.Sprintf("%s-%d", label, serial.Add(1)), Edits: edits, Outcome: "unknown"}
	if err := try("%s changes/%s --note %[2]s %s", draft, c.Note, edits); err != nil {
		return err
	} else if err := sign("plan", "changes/"+c.Note); err != nil {
		return err
	}
	force := " --force"
	if strings.Contains(edits, "controller") || strings.Contains(edits, "t/c") {
		force = ""
	}
	text, err := ctl("plan apply changes/%s --json --timeout 6s%s", c.Note, force)
	if strings.Contains(text, "certified, but not yet in force") {
		err = nil
	}
	var result struct{ Version uint64 }
	if c.Ended = now(); err == nil {
		_ = json.NewDecoder(strings.NewReader(text[max(0, strings.Index(text, "{")):])).Decode(&result)
		c.Outcome, c.Version = "certified", result.Version
	} else if c.Output = err.Error(); strings.Contains(text, "plan has changed since") || force == "" && strings.Contains(text, "writes would stop") && !strings.Contains(text, "not known") {
		c.Outcome = "refused"
	}
	add(&rec.Changes, c)
	return err
}

func insist(ctx context.Context, try func() error) {
	for ctx.Err() == nil && try() != nil {
		time.Sleep(300 * time.Millisecond)
	}
}

func rekeySwitch(d *device) error {
	dir := fmt.Sprint("keys/", serial.Add(1))
	get(0, try("keygen switch %s %s", sw(d.id), dir))
	if err := change("rekey", fmt.Sprintf("--add %s/%s.pub", dir, sw(d.id))); err != nil {
		return err
	}
	rekeyed.Store(d, true)
	d.card = dir + "/" + sw(d.id) + ".pub"
	d.halt(false)
	d.key = string(file(dir, "key"))
	d.boot()
	return nil
}

func rekeyApp(a *app) error {
	dir := fmt.Sprint("keys/", serial.Add(1))
	get(0, try("keygen application %s %s", a.name, dir))
	_ = change("unread", "--remove-key "+a.name)
	if err := change("appkey", fmt.Sprintf("--add %s/%s.pub", dir, a.name)); err != nil {
		return err
	}
	key := string(file(dir, "application.key"))
	a.key.Store(&key)
	rekeyed.Store(a, true)
	a.card = dir + "/" + a.name + ".pub"
	return nil
}

// operate changes the plan under load, whatever else is going on.
func operate(ctx, whole context.Context, rng *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(rng.IntN(1500)) * time.Millisecond) {
		if lull.Load() {
			continue
		}
		i, d, a := rng.IntN(len(rec.Links)), pick(rng, devices...), pick(rng, apps...)
		l, pair := rec.Links[i], pick(rng, "east,west", "north,south", "west,north", "south,east")
		switch rng.IntN(14) {
		case 0, 1:
			_ = change("wire", fmt.Sprintf("--wire s%d,p%d,s%d,p%[2]d,%[4]d", l.Ends[0], i, l.Ends[1], pick(rng, l.Floor, l.Floor, 300)))
		case 2:
			i = i/20*20 + 19
			if i < len(rec.Links) {
				l = rec.Links[i]
				_ = change("spare", pick(rng, fmt.Sprintf("--unwire s%d,p%d", l.Ends[0], i), fmt.Sprintf("--wire s%d,p%d,s%d,p%[2]d,%[4]d", l.Ends[0], i, l.Ends[1], l.Floor)))
			}
		case 3:
			_ = change("policy", "--policy "+pair+","+pick(rng, "firewall", "nat", "firewall;nat", "nat;firewall", "ids"))
		case 4:
			_ = change("unpolicy", "--remove-policy "+pair)
		case 5:
			if !isFirewall(d.id) {
				_ = change("role", fmt.Sprintf("--switch s%d,%s,%s", d.id, region(d.id), pick(rng, "edge", "nat", "ids")))
			}
		case 6, 7:
			drain(l.Ends[0], pick(rng, port(i), ""), 2+rng.IntN(6))
			if rng.IntN(4) == 0 {
				drain(l.Ends[0], pick(rng, port(i), ""), 0)
			}
		case 8:
			quota := pick(rng, a.quota, a.quota, a.quota/2)
			_ = change(fmt.Sprintf("quota-%s-%d", a.name, quota), "--grant "+a.terms(quota))
		case 9:
			n := rng.IntN(6)
			_ = change("service", pick(rng, fmt.Sprintf("--service o%d,172.16.%[1]d.0/24,s%d,s%d", n, l.Ends[0], d.id), fmt.Sprint("--remove-service o", n)))
		case 10, 11:
			busy.RLock()
			if rng.IntN(2) == 0 {
				_ = change("revoke", "--revoke "+sw(d.id))
			}
			insist(whole, func() error { return rekeySwitch(d) })
			busy.RUnlock()
		case 12:
			busy.RLock()
			if rng.IntN(2) == 0 {
				_ = change("unapp", "--revoke-application "+a.name)
			}
			insist(whole, func() error { return rekeyApp(a) })
			busy.RUnlock()
		case 13:
			_ = change("latency", "--latency 500ms --rate "+pick(rng, "5000", "6000", "8000"))
		}
	}
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// PowerCut is a loss of power at all controllers, just as a switch got a receipt.
type PowerCut struct {
	// Receipt is the newest version that any switch has a receipt for, and Disks has the version on each disk that returned.
	Receipt uint64
	Disks   []uint64
	// First is the version of the first fresh answer, given while nobody who has a receipt reaches a controller.
	First uint64
	// Recovered says that an order moved the versions on, and so is judged as any recovery.
	Recovered bool
}

// onReceipt, unless nil, is called once, for the next receipt of a new version. The record's lock guards it.
var onReceipt func()

// cutPower loses all that these controllers have not synced, and their watermarks.
func cutPower(all ...*seat) {
	var cuts sync.WaitGroup
	for _, s := range all {
		cuts.Go(func() {
			if *lab && s.program == "" {
				s.order("crash", "")
			}
			s.end(syscall.SIGKILL)
			s.reboot()
		})
	}
	cuts.Wait()
}

// powerCut leaves the controllers with the newest disks down, or with lose has them replaced by a recovery.
// Switches, mirrors and readers would show their certificates, so they are kept away until a stranger has read.
func (n *nemesis) powerCut(hold time.Duration, lose bool) {
	const stranger = 98
	time.Sleep(hold / 4)
	struck := make(chan struct{})
	mu.Lock()
	since := len(rec.Receipts)
	onReceipt = func() { powerless.Store(true); close(struck) }
	mu.Unlock()
	select {
	case <-struck:
	case <-time.After(*patience):
		panic(stuck("no switch gets a receipt"))
	}
	cutPower(seats...)
	defer cut(func(a, b netip.Addr) bool {
		witness := func(ip netip.Addr) bool {
			return !isController(ip) && ip != hub.ip && ip != netip.AddrFrom4([4]byte{10, 8, 0, stranger})
		}
		return isController(a) && witness(b) || witness(a) && isController(b)
	})()
	powerless.Store(false)

	p := PowerCut{Recovered: lose}
	onDisk := map[*seat]uint64{}
	for _, s := range seats {
		var folder struct{ Version uint64 }
		text, _ := ctl("inspect t/%s --json", s.name) // It fails for an earlier episode's damage.
		_ = json.NewDecoder(strings.NewReader(text)).Decode(&folder)
		onDisk[s] = folder.Version
	}
	newest := slices.SortedStableFunc(slices.Values(seats), func(a, b *seat) int { return cmp.Compare(onDisk[b], onDisk[a]) })
	down := spare()
	if lose {
		down++
	}
	for _, s := range newest[down:] {
		p.Disks = append(p.Disks, onDisk[s])
		get(0, try("vouch t/%s", s.name))
		s.start()
	}
	if lose {
		await("the survivors answer", func() error { return n.answer(newest[down:]) })
		n.carryOut(newest[down:], newest[:down], "")
	} else {
		defer startAll(newest[:down])
	}
	r := connect(fmt.Sprint("stranger", serial.Add(1)), 0, stranger, nil)
	defer r.Close()
	await("a fresh answer after the power cut", func() error {
		q := r.ask(context.Background(), n.Rand, &Read{Kind: "all flows"})
		if p.First = q.Version; q.Err != "" || q.Stale {
			return fmt.Errorf("%v: %s", q, q.Err)
		}
		return nil
	})
	r.ask(context.Background(), n.Rand, &Read{Kind: "network"})
	mu.Lock()
	defer mu.Unlock()
	for _, receipt := range rec.Receipts[since:] {
		p.Receipt = max(p.Receipt, receipt.Version)
	}
	logf("   a receipt for %d, disks at %v, and a first answer at %d", p.Receipt, p.Disks, p.First)
	rec.PowerCuts = append(rec.PowerCuts, p)
}

// powerCuts judges the version. What that version holds is judged as in any answer.
func (v *verdict) powerCuts() {
	for _, p := range v.PowerCuts {
		if !p.Recovered {
			v.expect("P3 P34 after a power cut of all, the first fresh answer has every receipt", p.First >= p.Receipt, "%+v", p)
		}
		if slices.Max(p.Disks) < p.Receipt {
			v.checks["P3 P34 power cuts that left a receipt's certificate on no disk that returned (counted, not judged)"]++
		}
	}
}

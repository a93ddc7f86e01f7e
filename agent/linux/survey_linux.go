package linux

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// confirmAfter is the time until a survey is repeated. The kernel may tell of a change before it has removed the
	// routes that go with it, and a survey is no snapshot.
	confirmAfter = time.Second
	// Even with no doubt a survey follows after restAtLeast, or restFactor times what the last took. No event tells of a lifetime that is cut short.
	restAtLeast, restFactor = 2 * time.Second, 100
	// maxReadings bounds the dumps of one survey.
	maxReadings = 8
)

// settle surveys until ctx ends. Surveys take half of a core at most.
func (f *fib) settle(ctx context.Context) {
	var due <-chan time.Time
	traitsDue := time.After(confirmAfter)
	for {
		doubted := false
		select {
		case <-ctx.Done():
			return
		case <-f.doubted:
			doubted = true
		case <-due:
		case <-traitsDue: // No event tells of tcx, the older iptables or a proxy's entry, and a survey of many routes is rare.
			start := time.Now()
			if devices, err := f.kernel.devices(f.devices); err == nil {
				f.surveyTraits(devices)
			} else {
				f.doubt()
			}
			traitsDue = time.After(max(confirmAfter, restFactor*time.Since(start)))
			continue
		}
		start := time.Now()
		changed := f.survey()
		took := time.Since(start)
		f.kernel.log.Debug("read all routes", "took", took, "changed", changed)
		rest := max(restAtLeast, restFactor*took)
		if doubted || changed {
			rest = confirmAfter
		}
		if !f.expiry.IsZero() {
			rest = min(rest, time.Until(f.expiry)+2*tick)
		}
		due = time.After(rest)
		time.Sleep(took)
	}
}

// survey reads all routes and rules, and reports whether any route was news, or may be. Events are applied meanwhile.
func (f *fib) survey() (changed bool) {
	changed, err := f.trySurvey()
	if err == nil {
		return changed
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.newer = nil; !slices.Contains(f.policies, unread) {
		f.kernel.log.Error("the kernel's routes cannot be read, so no packet is followed through this router", "error", err)
		f.policies = append(slices.Clip(f.policies), unread)
		_ = f.agent.SetFlow(unread.ownFlow(), 0) // It is well formed.
	}
	return true
}

func (f *fib) trySurvey() (changed bool, _ error) {
	devices, err := f.kernel.devices(f.devices)
	if err != nil {
		return false, err
	}
	policies, err := f.kernel.policies(devices)
	if err != nil {
		return false, err
	}
	f.surveyTraits(devices)
	f.mu.Lock()
	f.newer = map[target]route{}
	expected := len(f.routes)
	f.mu.Unlock()
	f.expiry = time.Time{}
	found, err := f.read(unix.AF_UNSPEC, devices, expected)
	if err == nil {
		err = f.confirm(found, func() (map[target]route, error) { return f.read(unix.AF_INET6, devices, 0) })
	}
	return err == nil && f.adopt(found, policies), err
}

// read dumps a family's routes once.
func (f *fib) read(family uint8, devices map[uint32]device, expected int) (map[target]route, error) {
	found, header := make(map[target]route, expected), [unix.SizeofRtMsg]byte{family}
	return found, f.kernel.ask(unix.RTM_GETROUTE, netlink.Dump, header[:], func(m netlink.Message) error {
		t, r, _, err := parseRoute(m.Data, devices)
		if err != nil || t.table == 0 {
			return err
		}
		if r.lifetime > 0 {
			if end := time.Now().Add(time.Duration(r.lifetime) * tick); f.expiry.IsZero() || end.Before(f.expiry) {
				f.expiry = end
			}
		}
		if earlier, ok := found[t]; ok {
			r = earlier.then(r, t)
		}
		r.lifetime = 0
		found[t] = r
		return nil
	})
}

// confirm puts back what a dump has skipped. When IPv6's tree changes, Linux finds its place again by counting, and so can miss a route that
// never changed. So a known route is taken to have changed only if further readings agree: each of several, or two that are the same throughout.
func (f *fib) confirm(found map[target]route, again func() (map[target]route, error)) error {
	doubted := map[target]route{}
	f.mu.Lock()
	for t, held := range f.routes {
		if _, overtaken := f.newer[t]; t.prefix.Addr().Is6() && !overtaken && found[t].ways != held.ways {
			doubted[t] = held
		}
	}
	f.mu.Unlock()
	var last map[target]route
	for n := 1; n < maxReadings && len(doubted) > 0; n++ {
		next, err := again()
		if err != nil || n > 1 && maps.Equal(last, next) {
			return err
		}
		for t, held := range doubted {
			if next[t].ways == held.ways {
				found[t] = next[t]
				delete(doubted, t)
			}
		}
		last = next
	}
	return nil
}

func (f *fib) adopt(found map[target]route, policies []policy) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for t, r := range found {
		if told, overtaken := f.newer[t]; overtaken { // The event tells nothing of the target's other routes.
			changed = changed || r.rivals || r.metric != told.metric
		} else {
			changed = f.set(t, r) || changed
		}
	}
	for t := range f.routes {
		_, overtaken := f.newer[t]
		if _, ok := found[t]; !ok && !overtaken {
			changed = f.set(t, route{}) || changed
		}
	}
	f.tellTraits()
	old := f.policies
	if f.policies, f.newer = policies, nil; old != nil && !slices.Equal(old, policies) {
		f.agent.Reconcile(0)
	}
	return changed
}

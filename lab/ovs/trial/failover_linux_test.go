package trial

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
)

var (
	cuts = flag.Int("cuts", 0, "how often to measure the loss at each kind of failure")
	rate = flag.Int("rate", 5000, "the packets a second that are sent meanwhile")
)

// trunk returns many services that share a way, and a frame for each.
func trunk(count int, way string) (services []service, frames []frame) {
	for i := range count {
		address := fmt.Sprintf("10.2.%d.%d", i>>8, i&0xff)
		services = append(services, service{number: uint32(i + 1), from: blue.from, to: blue.to, prefix: address + "/32", way: way})
		frames = append(frames, to(address, 443).frame())
	}
	return services, frames
}

// sharesTheTransitCache holds also on a backup. Each switch needs eight entries, one for each value of the entropy.
func sharesTheTransitCache(n *network) {
	services, frames := trunk(200, "a b fw d e")
	n.add(services...)
	n.protectAll()
	n.apply()
	var probes []probe
	for i, s := range services {
		probes = append(probes, s.carries(frames[i]))
	}
	n.cut("fw-d")
	n.expect(probes...)
	for _, name := range []string{"b", "fw", "x"} {
		if entries := n.cache(name); len(entries) > len(services)/4 {
			n.Errorf("%s has %d entries for %d services, such as %s", name, len(entries), len(services), entries[0])
		}
	}
}

// outage is what a stream lost.
type outage struct {
	// span is from the first lost packet to the last, and delay is the longest that one took to arrive.
	span, delay time.Duration
}

// stream sends frames in turn for so long, and calls act after a part of that time.
func (n *network) stream(frames []frame, before, after time.Duration, act func()) (o outage) {
	gap := time.Second / time.Duration(*rate)
	sent, got := make([]time.Time, (before+after)/gap), make([]time.Time, (before+after)/gap)
	n.divert(blue.to.port, func(f frame) {
		if number, _ := f.number(); number < len(got) {
			got[number] = time.Now()
		}
	})
	done := make(chan error)
	go func() {
		var err error
		for i, began := 0, time.Now(); i < len(sent) && err == nil; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
			sent[i] = time.Now()
			err = n.outside.put(blue.from.port, frames[i%len(frames)].numbered(i))
		}
		done <- err
	}()
	time.Sleep(before)
	act()
	n.check(<-done)
	time.Sleep(300 * time.Millisecond)
	n.divert(blue.to.port, func(frame) {})
	first := slices.Index(got, time.Time{})
	for i, at := range got {
		if o.delay = max(o.delay, at.Sub(sent[i])); at.IsZero() {
			o.span = time.Duration(i-first+1) * gap
		}
	}
	return o
}

// TestLossAtAFailure is a measurement, and judges nothing. It tries what an agent might ask of the daemon when a port changes.
func TestLossAtAFailure(t *testing.T) {
	if *cuts == 0 {
		t.Skip("skipped: it measures only with -cuts")
	}
	n := newNetwork(t)
	services, frames := trunk(5000, "a b fw d e")
	n.add(services...)
	n.protectAll()
	n.apply()
	bfd := func(a, b string) func() {
		return func() {
			for _, port := range n.switches[a].linksTo(b) {
				for _, name := range []string{a, b} {
					n.check(n.switches[name].Configure(t.Context(), "set Interface %s bfd:min_tx=10 bfd:min_rx=10 bfd:mult=4 bfd:enable=true", port))
				}
			}
			time.Sleep(3 * time.Second)
		}
	}
	freeze := func(name string) func() func() {
		return func() func() {
			resume, err := n.switches[name].Pause()
			n.check(err)
			return func() { n.check(resume()) }
		}
	}
	longBackup := func() {
		n.switches["b"].Table.Backups = nil
		n.protect(segment.Unconstrained, "b fw d", "b x a x a x a x d")
		n.apply()
	}
	for _, failure := range []struct {
		name, at string
		prepare  func()
		fail     func() (repair func())
	}{
		{"a cut in transit", "b", func() {}, func() func() { return n.cut("fw-b") }},
		{"a dead switch in transit", "fw", func() {}, func() func() { return n.cut("d") }},
		{"a dead switch after the ingress", "a", func() {}, func() func() { return n.cut("b") }},
		{"a cut with a long backup", "b", longBackup, func() func() { return n.cut("fw-b") }},
		{"a frozen switch in transit", "fw", bfd("fw", "d"), freeze("d")},
		{"a frozen switch after the ingress", "a", bfd("a", "b"), freeze("b")},
	} {
		for _, remedy := range []string{"", "revalidator/purge", "dpctl/del-flows revalidator/purge"} {
			t.Run(fmt.Sprintf("%s, then %q", failure.name, strings.ReplaceAll(remedy, "/", " ")), func(t *testing.T) {
				n, s := n.in(t), n.switches[failure.at]
				failure.prepare()
				s.hasten.Store(new(func() {
					for command := range strings.FieldsSeq(remedy) {
						_, _ = s.Ask(t.Context(), command) // A failure shows as loss.
						time.Sleep(200 * time.Millisecond)
					}
				}))
				defer s.hasten.Store(nil)
				var lost, delays, returns []int64
				var entries int
				for cut := range *cuts {
					var repair func()
					o := n.stream(frames, 1200*time.Millisecond, 1600*time.Millisecond, func() { repair = failure.fail() })
					if cut == *cuts-1 { // Listing thousands of entries stalls a bridge for longer than BFD allows.
						entries = len(n.cache(failure.at))
					}
					back := n.stream(frames, 300*time.Millisecond, 2500*time.Millisecond, repair)
					lost, delays, returns = append(lost, o.span.Milliseconds()), append(delays, o.delay.Milliseconds()), append(returns, back.span.Milliseconds())
				}
				t.Logf("lost %v ms, delayed %v, at the return lost %v; on the backup %s cached %d entries", lost, delays, returns, failure.at, entries)
			})
		}
	}
}

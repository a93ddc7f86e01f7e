package trial

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

type frame = outside.Frame

var (
	be                    = binary.BigEndian
	receiverMAC, cairnMAC = [6]byte{6, 0, 0, 0, 0, 2}, [6]byte{2, 0xca, 0x12}
)

// judge is at the far end of every port that leads out of the network, and sees the frames that come out.
type judge struct {
	*outside.Machine
	names []string

	mu sync.Mutex
	// sent has what the test has sent, by number, and strays what came out that should not have.
	sent   []*journey
	strays []string
	// settled is how many of those sent belong to an earlier state of the network. On a busy machine one might still meet the next, and
	// may then also take one of ways: those of the services of this trial and of the one before, by the ports at their ends.
	settled int
	ways    [2]map[[2]string]bool
	// see takes the frames of one port away from the judge.
	see map[string]func(frame)
}

// probe is a frame to send, and the one way in which it may come out. With no port to come out of, it must be dropped.
type probe struct {
	from  string
	frame frame
	to    string
	as    frame
}

type journey struct {
	probe
	arrived bool
}

func newJudge(n *network) *judge {
	machine, err := outside.New()
	n.check(err)
	n.Cleanup(func() { n.check(machine.Close()) })
	return &judge{Machine: machine, see: map[string]func(frame){}, ways: [2]map[[2]string]bool{{}, {}}}
}

func (o *judge) listen(n *network) {
	n.check(set(o.Space, "up", o.names...))
	n.check(o.Listen(o.receive))
}

func (o *judge) receive(port string, f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if see := o.see[port]; see != nil {
		see(f)
		return
	}
	number, numbered := f.Number()
	if !numbered || number >= len(o.sent) {
		return
	}
	if j := o.sent[number]; port == j.to && bytes.Equal(f, j.as.Numbered(number)) {
		j.arrived = true
	} else if way := [2]string{j.from, port}; number >= o.settled || !o.ways[0][way] && !o.ways[1][way] {
		o.strays = append(o.strays, fmt.Sprintf("%.70x from %s came out of %s as %.70x, and not out of %q as %.70x", j.frame, j.from, port, f, j.to, j.as))
	}
}

// open notes a service's way.
func (o *judge) open(from, to string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ways[0][[2]string{from, to}] = true
}

// nextTrial forgets the ways of the one before the last.
func (o *judge) nextTrial() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ways = [2]map[[2]string]bool{{}, o.ways[0]}
}

// divert hands a port's frames to a function until the test ends. No two calls of any such function overlap.
func (n *network) divert(port string, see func(frame)) {
	put := func(see func(frame)) {
		n.outside.mu.Lock()
		defer n.outside.mu.Unlock()
		n.outside.see[port] = see
	}
	put(see)
	n.Cleanup(func() { put(nil) })
}

// send sends each probe once.
func (n *network) send(probes ...probe) (journeys []*journey) {
	n.Helper()
	o := n.outside
	for _, p := range probes {
		o.mu.Lock()
		number, j := len(o.sent), &journey{probe: p}
		o.sent, journeys = append(o.sent, j), append(journeys, j)
		o.mu.Unlock()
		n.check(o.Put(p.from, p.frame.Numbered(number)))
	}
	return journeys
}

func (n *network) arrived(journeys ...*journey) (count int) {
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	for _, j := range journeys {
		if j.arrived {
			count++
		}
	}
	return count
}

// takeStrays returns those since the last call.
func (n *network) takeStrays() (strays []string) {
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	strays, n.outside.strays = n.outside.strays, nil
	return strays
}

// linger is the time that a frame gets to come out where it should not.
const linger = 50 * time.Millisecond

// expect is reach, and nothing else may come out.
func (n *network) expect(probes ...probe) {
	n.Helper()
	defer func() {
		n.Helper()
		if strays := n.takeStrays(); len(strays) > 0 {
			n.Errorf("%d stray frames, such as: %s", len(strays), strays[0])
		}
	}()
	n.reach(probes...)
}

// reach sends the probes again and again, until each that should come out has done so three times, since the first packets
// of a flow take another way through a bridge than the later ones.
func (n *network) reach(probes ...probe) {
	n.Helper()
	const times = 3
	journeys := make([][]*journey, len(probes))
	n.check(testbed.Until(n.Context(), func() (missing error) {
		for i, j := range n.send(probes...) {
			if journeys[i] = append(journeys[i], j); len(journeys[i]) < times || j.to != "" && n.arrived(journeys[i]...) < times {
				missing = errors.Join(missing, fmt.Errorf("probe %d from %s came out of %q %d times", i, j.from, j.to, n.arrived(journeys[i]...)))
			}
		}
		return missing
	}))
	time.Sleep(linger)
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	n.outside.settled = len(n.outside.sent)
}

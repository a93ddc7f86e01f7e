package openflow

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// Monitor keeps a copy of a switch's flows, and tells of each change. Its methods are safe for concurrent use.
//
// It makes up for two faults of Open vSwitch's flow monitor. One that has been paused may never tell of
// a deletion, so the copy's sizes are then held against the switch's. And OpenFlow cannot describe every
// condition on a VLAN tag's priority, so a second connection watches for flows that have one. What is
// in doubt for either reason is read again.
type Monitor struct {
	all, tagged *Conn
	handle      func(Change)
	wake, done  chan struct{}

	// inbox guards what the connections have said, but for the listings.
	inbox               sync.Mutex
	fromAll, fromTagged []Event
	// listedAt is how many events fromAll had when the last listing came, or 0 once they are taken.
	listedAt int

	// turn is held while the copy is brought up to date.
	turn sync.Mutex
	doubts
	census census
	unread []part
	// Until it has started, the switch is held up anyway, and parts would only take longer.
	started bool
	// variants has, by the key of their stem, the keys of the flows that have a condition on a tag's priority.
	variants map[string][]string

	// mu guards changes of tables, which are made only in a turn.
	mu     sync.Mutex
	tables [numTables]map[string]Flow
}

const numTables = 256

// NewMonitor returns once every present flow has been handled, or ctx has ended. It opens two connections with dial.
// Handle gets one change at a time, after [Monitor.Flows] shows it, and must not wait for the Monitor.
func NewMonitor(ctx context.Context, dial func(handle func(Event)) (*Conn, error), handle func(Change)) (*Monitor, error) {
	m := &Monitor{handle: handle, doubts: newDoubts(), variants: map[string][]string{}, wake: make(chan struct{}, 1), done: make(chan struct{})}
	// The two connections start at different moments, so they differ as they do after a pause.
	m.fromAll = []Event{pause{starts: false}}
	var err error
	if m.tagged, err = dial(m.receiveTagged); err != nil {
		return nil, err
	}
	if m.all, err = dial(m.receive); err != nil {
		_ = m.tagged.Close()
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = m.Close() })()
	err = cmp.Or(m.tagged.request(monitorRequest(anyPriorityBit()...)), m.all.request(monitorRequest(Match{})), m.catchUp())
	for err == nil && len(m.unread) > 0 {
		err = m.catchUp()
	}
	m.started = true
	go m.run()
	if err != nil {
		_ = m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Monitor) run() {
	defer close(m.done)
	var err error
	for err == nil {
		select {
		case <-m.all.Done():
			err = m.all.Close()
		case <-m.tagged.Done():
			err = m.tagged.Close()
		case <-m.wake:
			err = m.catchUp()
		}
	}
	_ = errors.Join(m.all.fail(err), m.tagged.fail(err))
}

func (m *Monitor) signal() {
	wake.Signal(m.wake)
}

func (m *Monitor) receive(event Event) {
	m.inbox.Lock()
	defer m.inbox.Unlock()
	if _, ok := event.(listed); ok {
		m.listedAt = len(m.fromAll)
		return
	}
	m.fromAll = append(m.fromAll, event)
	m.signal()
}

func (m *Monitor) receiveTagged(event Event) {
	m.inbox.Lock()
	defer m.inbox.Unlock()
	m.fromTagged = append(m.fromTagged, event)
	m.signal()
}

// catchUp deals with all that the switch has said so far, but for what is in doubt. Of that it reads one
// part, so that those who wait for a turn do not wait for a whole table.
func (m *Monitor) catchUp() error {
	m.turn.Lock()
	defer m.turn.Unlock()
	if err := m.gather(); err != nil {
		return err
	}
	if m.pending() && len(m.unread) == 0 {
		// This brings the rest of what all has to say of the changes that tagged has told of.
		if err := m.gather(); err != nil {
			return err
		}
		m.planReadings(m.takeRipe())
	}
	if m.planCensus(); len(m.unread) > 0 {
		if err := m.read(m.unread[0]); err != nil {
			return err
		}
		m.unread = slices.Delete(m.unread, 0, 1)
	}
	if m.pending() || len(m.unread) > 0 {
		m.signal()
	}
	return m.askForSizes()
}

// gather applies the changes that can be taken on trust, and leaves the rest in doubt.
func (m *Monitor) gather() error {
	if m.pending() {
		if err := m.all.Sync(); err != nil {
			return err
		}
	}
	m.inbox.Lock()
	events, listedAt := m.fromAll, m.listedAt
	m.fromAll, m.listedAt = nil, 0
	m.inbox.Unlock()
	// The switch tells both connections of a change at once, so after this no event is taken on trust wrongly.
	if err := m.tagged.Sync(); err != nil {
		return err
	}
	m.inbox.Lock()
	fromTagged := m.fromTagged
	m.fromTagged = nil
	m.inbox.Unlock()

	m.startRound(fromTagged)
	for i, event := range events {
		switch e := event.(type) {
		case pause:
			m.allPaused(e.starts)
			m.census.allPaused(e.starts)
		case sizes:
			m.compare(e, i < listedAt)
		case Change:
			if m.trusts(e, i, m.variants) {
				m.apply(e.Key(), e)
			}
		}
	}
	m.endRound()
	return nil
}

func (m *Monitor) apply(key string, c Change) {
	m.mu.Lock()
	if m.tables[c.Table] == nil {
		m.tables[c.Table] = map[string]Flow{}
	}
	if c.Remove {
		delete(m.tables[c.Table], key)
	} else {
		m.tables[c.Table][key] = c.Flow
	}
	m.mu.Unlock()
	m.handle(c)
}

// Sync returns once every change that the switch has told of so far has been handled, unless it has to be read again.
func (m *Monitor) Sync() error { return cmp.Or(m.all.Sync(), m.catchUp()) }

// Check is Sync, and also starts to read again any table whose size is not the copy's.
func (m *Monitor) Check() error {
	return cmp.Or(m.all.request(multipart(multipartTables, nil)), m.catchUp())
}

// Flows returns the copy, in no order. It stays as it was once the Monitor has ended.
func (m *Monitor) Flows() (flows []Flow) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, table := range m.tables {
		flows = slices.AppendSeq(slices.Grow(flows, len(table)), maps.Values(table))
	}
	return flows
}

// Len returns the number of flows in the copy.
func (m *Monitor) Len() (n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, table := range m.tables {
		n += len(table)
	}
	return n
}

// Done is closed once the Monitor has ended.
func (m *Monitor) Done() <-chan struct{} { return m.done }

// Close ends the Monitor, and returns why it ended.
func (m *Monitor) Close() error {
	err := m.all.Close()
	_ = m.tagged.Close()
	<-m.done
	return err
}

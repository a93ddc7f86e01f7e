package openflow

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// patience is how long a switch may take to read a message or answer a request. One that takes
// longer loses the connection, since nobody knows any more what it has done.
const patience = 30 * time.Second

// ErrVersion says that the switch does not speak this package's version.
var ErrVersion = errors.New("the switch does not offer OpenFlow 1.4; add OpenFlow14 to the bridge's protocols")

// Conn is a connection to a switch. Its methods are safe for concurrent use.
type Conn struct {
	socket  net.Conn
	handle  func(Event)
	answers chan answer
	done    chan struct{}

	// calling is held for a whole exchange. It guards xid, which numbers requests from 1.
	calling sync.Mutex
	xid     uint32
	writing sync.Mutex
	// fragments is the switch's way with IP fragments, as it last gave it.
	fragments atomic.Uint32
	// flowFlags are those of each flow that it writes.
	flowFlags atomic.Uint32

	failing sync.Once
	err     error
}

// answer is what a switch has said to the messages before a barrier.
type answer struct {
	entries    []Flow
	counts     []Count
	ports      portCounts
	meters     meterCounts
	meterTable meterTable
	software   software
	refusal    error
}

// Open greets a switch, and takes over the socket even if that fails. It calls handle with each
// event, in order and on one goroutine. Handle may keep the event, and must not wait for the Conn.
func Open(socket net.Conn, handle func(Event)) (*Conn, error) {
	c := &Conn{socket: socket, handle: handle, answers: make(chan answer, 1), done: make(chan struct{})}
	in := bufio.NewReaderSize(socket, maxMessage)
	if err := c.greet(in); err != nil {
		return nil, c.fail(err)
	}
	go func() {
		defer close(c.done)
		_ = c.fail(c.read(in))
	}()
	return c, nil
}

func (c *Conn) greet(in *bufio.Reader) error {
	const versionBitmap = 1
	if err := c.write(appendMessage(nil, typeHello, 0, item(versionBitmap, pack(uint32(1<<version))))); err != nil {
		return err
	}
	defer c.limit()()
	hello, err := readMessage(in)
	switch {
	case err != nil:
		return err
	case hello.kind != typeHello:
		return errors.New("the other end does not speak OpenFlow")
	case !speaksOurs(hello):
		return ErrVersion
	}
	return nil
}

// limit ends the connection unless the function that it returns is called in time.
func (c *Conn) limit() func() bool {
	return time.AfterFunc(patience, func() { _ = c.fail(fmt.Errorf("the switch did not answer within %v", patience)) }).Stop
}

// fail ends the connection, and returns the first cause that it was given.
func (c *Conn) fail(cause error) error {
	c.failing.Do(func() {
		c.err = cause
		_ = c.socket.Close()
	})
	return c.err
}

func (c *Conn) read(in *bufio.Reader) error {
	var next answer
	for {
		m, err := readMessage(in)
		if err != nil {
			return err
		}
		// Open vSwitch gives some errors the first version, whose form is the same.
		if m.version != version && m.kind != typeError {
			return fmt.Errorf("the switch sent a message of OpenFlow wire version %d", m.version)
		}
		events, err := decode(m)
		if err != nil {
			return fmt.Errorf("a message of type %d from the switch: %w", m.kind, err)
		}
		for _, e := range events {
			switch e := e.(type) {
			case listed:
				next.entries = append(next.entries, e...)
			case flowCounts:
				next.counts = append(next.counts, e...)
				continue
			case meterCounts:
				maps.Copy(e, next.meters)
				next.meters = e
			case meterTable:
				next.meterTable = append(next.meterTable, e...)
				continue
			case portCounts:
				maps.Copy(e, next.ports)
				next.ports = e
			case software:
				next.software = e
			}
			c.handle(e)
		}
		switch {
		case m.kind == typeEchoRequest:
			_ = c.write(appendMessage(nil, typeEchoReply, m.xid, m.body)) // A failure ends the next read.
		case (m.kind == typeError || m.kind == typeGetConfigReply) && len(m.body) < 4:
			return errTruncated
		case m.kind == typeGetConfigReply:
			c.fragments.Store(uint32(be.Uint16(m.body)))
		case m.kind == typeError && m.xid != 0: // A refused frame has none, and is simply lost.
			next.refusal = cmp.Or(next.refusal, error(Error{be.Uint16(m.body), be.Uint16(m.body[2:])}))
		case m.kind == typeBarrierReply:
			select {
			case c.answers <- next:
				next = answer{}
			default:
				return errors.New("the switch answered a request that was not made")
			}
		}
	}
}

func (c *Conn) write(b []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	defer c.limit()()
	if _, err := c.socket.Write(b); err != nil {
		return c.fail(err)
	}
	return nil
}

// ask sends the messages that build encodes under a new xid, and then a barrier. So it returns once
// the switch has dealt with them all, and their replies have been handled.
func (c *Conn) ask(build func(xid uint32) []byte) (answer, error) {
	c.xid = max(c.xid+1, 1)
	if err := c.write(appendMessage(build(c.xid), typeBarrierRequest, c.xid, nil)); err != nil {
		return answer{}, err
	}
	defer c.limit()()
	select {
	case a := <-c.answers:
		return a, a.refusal
	case <-c.done:
		return answer{}, c.err
	}
}

// call is ask for messages whose answer holds nothing.
func (c *Conn) call(build func(xid uint32) []byte) error {
	_, err := c.ask(build)
	return err
}

// tell sends one message, and returns once the switch has dealt with it.
func (c *Conn) tell(kind messageType, body []byte) error {
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.call(func(xid uint32) []byte { return appendMessage(nil, kind, xid, body) })
}

// List returns a table's flows that have at least the conditions of a match. The switch does nothing else meanwhile.
func (c *Conn) List(table uint8, within Match) ([]Flow, error) {
	a, err := c.query(listRequest(table, within))
	return a.entries, err
}

// Software returns the switch's description of its software, which for Open vSwitch is its release, such as 3.1.0.
func (c *Conn) Software() (string, error) {
	a, err := c.query(multipart(multipartDescription, nil))
	return string(a.software), err
}

// query sends a multipart request, and returns once the replies have been handled.
func (c *Conn) query(body []byte) (answer, error) {
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.ask(func(xid uint32) []byte { return appendMessage(nil, typeMultipartRequest, xid, body) })
}

// request is query for replies that only the handler needs.
func (c *Conn) request(body []byte) error {
	_, err := c.query(body)
	return err
}

// Watch asks for every change of ports from now on, and for the frames that [ToListener] sends to that
// number. It returns once all present ports have been handled.
func (c *Conn) Watch(listener uint16) error {
	c.calling.Lock()
	defer c.calling.Unlock()
	// The message that sets the length of frames also sets the whole switch's way with fragments.
	if err := c.call(func(xid uint32) []byte { return appendMessage(nil, typeGetConfigRequest, xid, nil) }); err != nil {
		return err
	}
	const setControllerID, whole = 20, 0xffff
	return c.call(func(xid uint32) []byte {
		b := appendMessage(nil, typeExperimenter, xid, pack(uint32(nicira), uint32(setControllerID), [6]byte{}, listener))
		// Open vSwitch tells its management socket of nothing until it is given a length for frames.
		b = appendMessage(b, typeSetConfig, xid, pack(uint16(c.fragments.Load()), uint16(whole)))
		return appendMessage(b, typeMultipartRequest, xid, multipart(multipartPorts, nil))
	})
}

// Apply sets the groups and then makes the changes, in order and as one bundle: a packet meets all of them or none. After an
// [Error] none was made, and the connection goes on.
//
// Groups are deleted last. Open vSwitch aborts if a refused change makes it undo the deletion of one that a flow named.
func (c *Conn) Apply(changes []Change, groups ...Group) error {
	const open, commit, discard, atomicAndOrdered, overhead = 0, 4, 6, 3, 2*headerSize + 8
	bodies := make([][]byte, len(changes))
	for i, change := range changes {
		if bodies[i] = change.encode(uint16(c.flowFlags.Load())); len(bodies[i])+overhead > maxMessage {
			return fmt.Errorf("a flow of %d bytes does not fit in a message", len(bodies[i]))
		}
	}
	c.calling.Lock()
	defer c.calling.Unlock()
	bundle := c.xid
	control := func(step uint16) func(uint32) []byte {
		return func(xid uint32) []byte {
			return appendMessage(nil, typeBundleControl, xid, pack(bundle, step, uint16(atomicAndOrdered)))
		}
	}
	// A bundle stays open without a message that it refuses, so the commit must wait for the verdict.
	err := c.call(func(xid uint32) []byte {
		b, head := control(open)(xid), slices.Clip(pack(bundle, uint16(0), uint16(atomicAndOrdered)))
		addGroups := func(deletions bool) {
			for _, g := range groups {
				if (g == NoGroup(g.ID)) == deletions {
					b = appendMessage(b, typeBundleAdd, xid, appendMessage(head, typeGroupMod, xid, g.encode()))
				}
			}
		}
		addGroups(false)
		for _, body := range bodies {
			b = appendMessage(b, typeBundleAdd, xid, appendMessage(head, typeFlowMod, xid, body))
		}
		addGroups(true)
		return b
	})
	if err != nil {
		_ = c.call(control(discard))
		return err
	}
	return c.call(control(commit))
}

// Send puts an Ethernet frame on a port's link. Nothing says whether it left.
func (c *Conn) Send(port PortNumber, frame []byte) error {
	return c.Process(frame, []Action{Output(port)})
}

// Process has the switch do some actions with an Ethernet frame. Nothing says what came of them.
func (c *Conn) Process(frame []byte, do []Action) error {
	output := appendActions(nil, do)
	body := slices.Concat(pack(uint32(none), portController, uint16(len(output)), [6]byte{}), output, frame)
	if headerSize+len(body) > maxMessage {
		return fmt.Errorf("a frame of %d bytes does not fit in a message", len(frame))
	}
	return c.write(appendMessage(nil, typePacketOut, 0, body))
}

// Sync returns once the switch has dealt with everything sent so far.
func (c *Conn) Sync() error {
	c.calling.Lock()
	defer c.calling.Unlock()
	return c.call(func(uint32) []byte { return nil })
}

// Done is closed once the connection has ended, and the last event has been handled.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Close ends the connection, waits for Done, and returns why it ended.
func (c *Conn) Close() error {
	err := c.fail(net.ErrClosed)
	<-c.done
	return err
}

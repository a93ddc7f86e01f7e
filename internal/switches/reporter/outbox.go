package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// outbox gathers the messages that go to the controllers at the next Flush, and adds the probes that its courier calls for.
type outbox struct {
	courier *courier
	// apart has the probes that no other message may join.
	messages, apart []Envelope

	// sent counts the reports of the window that have gone out since the timer last ran out.
	sent int
	// backlog is about how many bytes of changes wait for credit.
	backlog int
	// asked is the controller that was last told of that, or 0.
	asked ident.Member
	// news says that the homes have yet to be told what the switch holds.
	news bool
	// late is set from a report's retry until the changes that have waited for it are sent. Those must not wait out the timer again.
	late bool
}

// take empties the outbox. The probes that go apart follow the first joined envelopes. All are good until it is next used.
func (o *outbox) take() (all []Envelope, joined int) {
	all, joined = append(o.messages, o.apart...), len(o.messages) //nolint:gocritic // Its memory is used again.
	for _, e := range all {
		e.Message.Streamed = o.courier.streams(e.To)
	}
	o.messages, o.apart = all[:0], nil
	return all, joined
}

// to returns the message that a controller is to get, by a stream or else by datagrams, and that has room for a query and some bytes of reports.
func (o *outbox) to(id ident.Member, stream bool, bytes int) *pb.SwitchMessage {
	stream = stream || o.courier.streams(id)
	for _, e := range slices.Backward(o.messages) {
		if e.To != id || e.Stream != stream {
			continue
		}
		if e.Message.Relayed == nil && len(e.Message.Queries) < receipt.MaxPollQueries && (bytes == 0 || e.Message.SizeVT()+bytes <= MaxSmall) {
			return e.Message
		}
		break
	}
	message := new(pb.SwitchMessage)
	o.messages = append(o.messages, Envelope{id, message, stream})
	return message
}

func (o *outbox) byStream(id ident.Member, message *pb.SwitchMessage) {
	o.messages = append(o.messages, Envelope{id, message, true})
}

// query sends a query once. Whatever waits for its answer asks again.
func (o *outbox) query(id ident.Member, q *pb.RecordQuery) {
	message := o.to(id, false, 0)
	message.Queries = append(message.Queries, q)
}

// called answers a controller that has more to say than datagrams hold.
func (o *outbox) called(by ident.Member, call *pb.StreamCall) {
	if len(call.Queries) <= receipt.MaxPollQueries && call.SizeVT() <= MaxSmall {
		o.byStream(by, &pb.SwitchMessage{Queries: call.Queries})
	}
}

func (o *outbox) probe(now time.Time, id ident.Member) {
	if message := o.to(id, false, 0); message.Probe == nil {
		reach := o.courier.find(id).reach
		if message.Probe = newProbe(now, plainProbe); reach == streamed {
			message.Probe = newProbe(now, streamProbe)
		}
		if reach == streamed || reach == narrow {
			o.probeApart(now, id, fullProbe)
		}
		o.courier.probed(now, id)
	}
}

func (o *outbox) probeHomes(now time.Time) {
	for i := range o.courier.all[:o.courier.homes] {
		o.probe(now, o.courier.all[i].id)
	}
}

// probeAtRetry asks those that a retry goes to for an answer.
func (o *outbox) probeAtRetry(now time.Time) {
	c := o.courier
	order := c.order(now)
	for i, id := range order {
		if k := c.find(ident.Member(id)); !c.spares(now, k) && (c.spell != hushed || c.thrifty() || i == len(order)-1) {
			o.probe(now, k.id)
		}
	}
	if !c.thrifty() && (c.alone() || c.adrift()) {
		c.spreadProbes(now)
	}
}

// askForCredit keeps the backlog in the line of the controller whose credit counts. A quiet one is told once.
func (o *outbox) askForCredit(now time.Time, retry bool) {
	c := o.courier
	if former := c.table.lender; c.queue(now, o.backlog > MaxSmall) {
		o.to(former, false, 0) // That frees its place there.
		o.probe(now, c.asked())
	} else if o.backlog > 0 && (o.asked != c.asked() || retry && c.table.lender == 0 && !c.find(c.asked()).quiet(now)) {
		o.probe(now, c.asked())
	}
	if o.asked = c.asked(); o.backlog == 0 {
		o.asked = 0
	}
}

// keepInTouch probes the homes whose turn it is, and tells them the news and the backlog.
func (o *outbox) keepInTouch(now time.Time) {
	c := o.courier
	for i := range c.all[:c.homes] {
		if home := &c.all[i]; !now.Before(home.probeAt) && !home.quiet(now) {
			o.probe(now, home.id)
		} else if o.news {
			o.to(home.id, false, 0)
		}
	}
	o.news = false
	for _, e := range o.messages {
		if e.To == c.asked() {
			e.Message.Backlog = uint32(o.backlog)
		}
	}
}

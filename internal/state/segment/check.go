package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// Check implements Item.
func (r Rule) Check() error {
	switch {
	case r.Service == 0 || r.Service>>ServiceBits != 0:
		return fmt.Errorf("%d is no service's number", r.Service)
	case (r.Ingress == nil) == (r.Arrival == nil) || (r.Send == nil) == (r.Deliver == nil):
		return errors.New("a rule takes packets in one way, and passes them on in one")
	case r.Ingress == nil && (r.Screen != nil || r.Retired != 0 || r.Rate != 0 || r.Refused != Refusal{}):
		return errors.New("only an ingress screens or polices packets, or retires chains")
	case (r.Rate|r.Refused.Rate)>>RateBits != 0:
		return errors.New("a rate is out of range")
	case r.Deliver == nil && len(r.Reserved) > 0:
		return errors.New("only an egress reserves ways")
	case len(r.Chain.Stops) > MaxStops:
		return fmt.Errorf("a path has at most %d legs", MaxStops-1)
	case r.Arrival != nil && r.Send != nil && r.Send.Leg.Index <= r.Arrival.Index:
		return errors.New("a rule may only start a later leg")
	}
	err := cmp.Or(r.Payload.check(), r.Ingress.check(r.Payload), r.Arrival.check(r.Service))
	if r.Send != nil {
		return cmp.Or(err, r.Send.Leg.check(r.Service), r.Send.Hops.check(MaxLegSize))
	}
	return cmp.Or(err, r.Deliver.Circuit.check(r.Payload))
}

// Check implements Item.
func (b Backup) Check() error {
	switch {
	case b.Next > MaxAdjacency:
		return noAdjacency(b.Next)
	case b.Class == Unprotected:
		return errors.New("the unprotected class has no backup")
	case len(b.Hops) > 0 && b.Hops[0] == b.Failed:
		return errors.New("a backup cannot start with the hop that has failed")
	}
	return cmp.Or(b.Failed.check(), b.Hops.check(MaxBackupSize))
}

// Check implements Item.
func (m Members) Check() error {
	for i, port := range m.Ports {
		if err := evidence.CheckPort(port); err != nil {
			return err
		}
		if i > 0 && port <= m.Ports[i-1] {
			return errors.New("members are in byte order, each once")
		}
	}
	return m.Adjacency.check()
}

// Check implements Item.
func (c Claim) Check() error { return cmp.Or(c.Payload.check(), c.Circuit.check(c.Payload)) }

// Check implements Item.
func (c Condition) Check() error {
	if c.Kind == 0 || c.Kind > lastConditionKind {
		return fmt.Errorf("%d is no kind of condition", c.Kind)
	}
	return checkOptionalPort(c.Port)
}

// Check says what is wrong with a table: a malformed item, or two that take the same packets.
func (t *Table) Check() error {
	seen := map[string]bool{}
	for _, item := range t.Items() {
		if err := item.Check(); err != nil {
			return fmt.Errorf("%T: %w", item, err)
		}
		e := item.Entry()
		if len(e.Key) > evidence.MaxEntryKey || len(e.Value) > evidence.MaxEntryValue {
			return fmt.Errorf("%T: it does not fit in an entry", item)
		}
		if seen[e.Key] {
			return fmt.Errorf("%T: two take the same packets", item)
		}
		seen[e.Key] = true
	}
	return nil
}

func checkOptionalPort(port string) error {
	if port == "" {
		return nil
	}
	return evidence.CheckPort(port)
}

func (p Payload) check() error {
	if p.Prefix != p.Prefix.Masked() {
		return fmt.Errorf("the prefix %s has bits past its length", p.Prefix)
	}
	return nil
}

func (c *Circuit) check(p Payload) error {
	switch {
	case c == nil:
		return nil
	case c.VLAN > WholePort:
		return fmt.Errorf("%d is no VLAN", c.VLAN)
	case c.VLAN == WholePort && p.Prefix.IsValid():
		return errors.New("only an Ethernet line takes a whole port")
	}
	return checkOptionalPort(c.Port)
}

func (l *Leg) check(service uint32) error {
	switch {
	case l == nil:
	case l.Service != service:
		return fmt.Errorf("a rule of service %d has a leg of service %d", service, l.Service)
	case l.Index>>IndexBits != 0 || l.Tag>>TagBits != 0:
		return errors.New("a leg's index or tag is out of range")
	}
	return nil
}

func noAdjacency(a Adjacency) error { return fmt.Errorf("%d is no adjacency's number", a) }

func (a Adjacency) check() error {
	if a == 0 || a > MaxAdjacency {
		return noAdjacency(a)
	}
	return nil
}

func (h Hops) check(room int) error {
	if i := slices.IndexFunc(h, func(a Adjacency) bool { return a.check() != nil }); i >= 0 {
		return noAdjacency(h[i])
	}
	if len(h) == 0 || h.Size() > room {
		return fmt.Errorf("hops must have a size from 1 to %d, not %d", room, h.Size())
	}
	return nil
}

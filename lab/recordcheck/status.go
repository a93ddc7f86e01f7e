package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
)

// Standing is what a list says of a service's traffic.
type Standing struct {
	State, Reason string
	InForce       bool
	Path          []int
}

func standingOf(s *client.ServiceStatus) Standing {
	return Standing{s.State, s.Reason, s.InForce, numbers(s.Path)}
}

func (s Standing) carries() bool {
	return s.State == "protected" || s.State == "spur" || s.State == "unprotected"
}

// Wait is a call of WaitInForce that succeeded. It begins with the write.
type Wait struct {
	Span
	Name string
	Put  Service
}

// waitInForce waits for the last operation on one of a write's services, if that is a put.
func waitInForce(writer *client.Application, w Write) {
	op := w.Ops[len(w.Ops)-2] // The last one only names the write.
	if op.Remove {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if _, err := writer.WaitInForce(ctx, w.Saved, op.Name); err == nil {
		add(&rec.Waits, Wait{Span{w.Began, now()}, w.App + "/" + op.Name, op.Put})
	}
}

// serves says whether a packet went as the service asks.
func (w Walk) serves(s Service) bool {
	return w.Delivered && w.Path[len(w.Path)-1] == number(s.To) && w.Out == s.Out && s.Limits.allow(w)
}

// statuses holds what the controllers say of services against what the switches' tables did.
func (v *verdict) statuses() {
	walks := map[entries.Start][]Walk{}
	for _, w := range v.Walks {
		walks[w.Start] = append(walks[w.Start], w)
	}
	// served says whether the tables served a service at some time of a span.
	served := func(s Service, during Span) bool {
		return !slices.ContainsFunc(s.directions(), func(s Service) bool {
			all := walks[s.start()]
			for i, w := range all {
				if w.At <= during.Ended && (i == len(all)-1 || all[i+1].At >= during.Began) && w.serves(s) {
					return false
				}
			}
			return true
		})
	}
	for _, w := range v.Waits {
		v.expect("P118 a wait ends only once the switches have the write's rules", served(w.Put, w.Span), "%+v", w)
	}
	type listing struct {
		version uint64
		name    string
	}
	first := map[listing]Standing{}
	for _, a := range v.answers {
		for name, is := range a.Standings {
			s, at := a.Services[name], listing{a.Version, name}
			if _, seen := first[at]; !seen {
				first[at] = is
			}
			v.expect("P118 a version has one status", reflect.DeepEqual(first[at], is), "%v has %s as %+v, and another as %+v", a, name, is, first[at])
			if is.carries() && is.InForce {
				lawful := len(is.Path) > 0 && is.Path[0] == number(s.From) && is.Path[len(is.Path)-1] == number(s.To) && !slices.ContainsFunc(is.Path, s.Limits.barsSwitch) &&
					(!needsFirewall(is.Path[0], number(s.To), s.isLine()) || slices.ContainsFunc(is.Path, isFirewall))
				v.expect("P118 a service that is said to carry has a lawful path, and has had its rules", lawful && served(s, Span{0, a.Ended}), "%v has %s, %+v, as %+v", a, name, s, is)
			}
		}
	}
}

// agreed fails while a status differs from what the tables do, or a table has a rule of an application's service that is gone.
func agreed(lists []*Read) error {
	mu.Lock()
	defer mu.Unlock()
	var wrong []error
	starts, prefixes := map[entries.Start]bool{}, map[netip.Prefix]bool{}
	for _, list := range lists {
		for name, s := range list.Services {
			for _, d := range s.directions() {
				starts[d.start()], prefixes[d.start().Prefix] = true, true
			}
			w, is := follow(s.start()), list.Standings[name]
			carries := w.Delivered && (s.Out.Port == "" || s.isLine()) // No put has a to_mac, without which a tenant's port counts as down.
			raised := !slices.ContainsFunc(s.directions(), func(d Service) bool { return follow(d.start()).Rate != d.Bandwidth })
			if is.State == "breach" || is.InForce != (w.Delivered && raised) || is.carries() != carries || w.Delivered && !slices.Equal(is.Path, w.Path) {
				wrong = append(wrong, fmt.Errorf("%s, %+v, is said to be %+v, and its rules give %+v", name, s, is, w))
			}
		}
	}
	for _, d := range devices {
		for _, f := range d.table().Flows() {
			e, _ := segment.EntryOf(f)
			item, _ := e.Item()
			r, isRule := item.(segment.Rule)
			if !isRule || !ofApplication(r.Payload.Prefix) {
				continue
			}
			from := entries.Start{Switch: d.id, Circuit: Tenant{Port: r.Chain.From.Port, VLAN: uint32(r.Chain.From.VLAN)}, Prefix: r.Payload.Prefix}
			if !prefixes[r.Payload.Prefix] || r.Ingress != nil && !starts[from] {
				wrong = append(wrong, fmt.Errorf("s%d has a rule of no service: %+v", d.id, r))
			}
		}
	}
	return errors.Join(wrong...)
}

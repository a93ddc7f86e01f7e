//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The actions that the kernel carries out. The lab's parts play all others.
const (
	powerOff = "power-off"
	powerOn  = "power-on"
	cut      = "cut"
	drop     = "drop"
	mend     = "mend"
)

// ahead is how long before a fault its targets are found.
const ahead = 120 * time.Millisecond

// fault is a row of the schedule. Its target and arg are lists of hosts.
type fault struct {
	at                  time.Duration
	action, target, arg string
}

func (f fault) String() string {
	return strings.TrimSpace(fmt.Sprint(f.at, " ", f.action, " ", f.target, " ", f.arg))
}

// readSchedule splits a schedule into the kernel's faults and a faults.csv for the lab.
func readSchedule(path string) (faults []fault, labs []byte, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	in := csv.NewReader(bytes.NewReader(text))
	in.FieldsPerRecord = 4
	rows, err := in.ReadAll()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	var others [][]string
	for i, row := range rows {
		if !slices.Contains([]string{powerOff, powerOn, cut, drop, mend}, row[1]) {
			others = append(others, row)
			continue
		}
		at, err := time.ParseDuration(row[0] + "ms")
		if err != nil || len(faults) > 0 && at < faults[len(faults)-1].at {
			return nil, nil, fmt.Errorf("%s, row %d: %q is not a time in order", path, i+1, row[0])
		}
		faults = append(faults, fault{at, row[1], row[2], row[3]})
	}
	var out bytes.Buffer
	err = csv.NewWriter(&out).WriteAll(others)
	return faults, out.Bytes(), err
}

// play waits for a fault's moment, and carries it out.
func (d *drill) play(f fault) error {
	at := d.zero.Add(f.at)
	time.Sleep(time.Until(at) - ahead)
	targets, far, err := sides(d.hosts, f, d.leader(f))
	if err != nil {
		return err
	}
	began := max(f.at, time.Since(d.zero))
	if f.action == powerOff {
		targets = slices.DeleteFunc(targets, func(h *host) bool { return !h.controller || h.parts == nil })
		err = each(targets, func(h *host) error { return d.powerOff(h, at) })
	} else {
		time.Sleep(time.Until(at))
	}
	switch f.action {
	case powerOn:
		targets = slices.DeleteFunc(targets, func(h *host) bool { return h.parts != nil })
		err = each(targets, d.powerOn)
	case cut:
		err = d.drop(pairs(targets, far), pairs(far, targets))
	case drop:
		err = d.drop(pairs(targets, far))
	case mend:
		err = d.mend()
	}
	if f.action == cut || f.action == drop {
		d.noteCut(f, targets, far)
	}
	log.Printf("%7.3f to %7.3f s  %s %s %s", began.Seconds(), time.Since(d.zero).Seconds(), f.action, names(targets), names(far))
	return err
}

// leader names the leader of the highest term, if the fault needs it.
func (d *drill) leader(f fault) string {
	if words := f.target + f.arg; !strings.Contains(words, "leader") && !strings.Contains(words, "next") {
		return ""
	}
	var newest *pb.ServerStatus
	for wait := ahead / 2; newest == nil && wait < time.Second; wait *= 2 {
		asking, cancel := context.WithTimeout(context.Background(), wait)
		for _, c := range d.client.Controllers(asking) {
			if c.Status.GetLeader() != "" && c.Status.GetTerm() >= newest.GetTerm() {
				newest = c.Status
			}
		}
		cancel()
	}
	return newest.GetLeader()
}

// sides returns the hosts that a fault's target and arg name. "others" and "peers" are all hosts, and
// all controllers, that the other side does not name.
func sides(hosts []*host, f fault, leader string) (targets, far []*host, err error) {
	led := slices.IndexFunc(hosts, func(h *host) bool { return h.name == leader })
	list := func(words string) (named []*host) {
		for word := range strings.FieldsSeq(words) {
			before := len(named)
			for i, h := range hosts {
				switch {
				case word == h.name, word == "all", word == "others", word == "switches" && !h.controller,
					h.controller && (word == h.site || word == "peers"),
					led >= 0 && (word == "leader" && i == led || word == "next" && i == (led+1)%controllers):
					named = append(named, h)
				}
			}
			if len(named) == before {
				err = errors.Join(err, fmt.Errorf("%q names no host", word))
			}
		}
		return named
	}
	targets, far = list(f.target), list(f.arg)
	if f.target == "others" || f.target == "peers" {
		return without(targets, far), far, err
	}
	return targets, without(far, targets), err
}

func without(hosts, these []*host) []*host {
	return slices.DeleteFunc(hosts, func(h *host) bool { return slices.Contains(these, h) })
}

func names(hosts []*host) string {
	var list []string
	for _, h := range hosts {
		list = append(list, h.name)
	}
	return strings.Join(list, ",")
}

// pairs returns the rules that drop what some hosts send to others.
func pairs(from, to []*host) (rules []string) {
	for _, a := range from {
		for _, b := range to {
			rules = append(rules, fmt.Sprintf("from %s to %s blackhole", a.address(), b.address()))
		}
	}
	return rules
}

func (d *drill) drop(rules ...[]string) error {
	var lines []string
	for _, rule := range slices.Concat(rules...) {
		if !slices.Contains(d.rules, rule) {
			d.rules, lines = append(d.rules, rule), append(lines, "rule add "+rule)
		}
	}
	return ip(lines...)
}

func (d *drill) mend() error {
	var lines []string
	for _, rule := range d.rules {
		lines = append(lines, "rule delete "+rule)
	}
	for _, h := range d.isolated {
		d.note(workload.Heal, h, "")
	}
	d.rules, d.isolated = nil, nil
	return ip(lines...)
}

// noteCut records as isolated the controllers on a cut's smaller side, if it costs them a quorum or the switches.
func (d *drill) noteCut(f fault, targets, far []*host) {
	a, b := without(slices.Clone(targets), d.hosts[controllers:]), without(slices.Clone(far), d.hosts[controllers:])
	if len(a) > len(b) {
		a, b = b, a
	}
	if len(a) == 0 {
		a = b
	} else if len(b) <= (controllers-1)/3 {
		return
	}
	for _, h := range a {
		d.isolated = append(d.isolated, h)
		d.note(workload.Isolate, h, fmt.Sprintf("(%s: %s, %s)", f.action, f.target, f.arg))
	}
}

func (d *drill) note(action workload.Action, h *host, arg string) {
	d.record.Add(&history.Record_Fault{Fault: &history.Fault{Action: string(action), Controller: h.name, Arg: arg}})
}

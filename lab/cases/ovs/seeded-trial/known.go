//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// event is a line of events.log.
type event struct {
	began, made float64
	fault       string
	hit         []string
}

func readEvents(file string) (events []event) {
	for _, w := range readWords(file) {
		events = append(events, event{must.Get(strconv.ParseFloat(w[0], 64)), must.Get(strconv.ParseFloat(w[1], 64)), w[2], w[3:]})
	}
	return events
}

func (e event) replugs(at end) bool {
	return (e.fault == "replug" || e.fault == "shuffle") && e.hit[0] == at.sw && slices.Contains(e.hit[1:], at.port)
}

func (e event) restarts(sw string) bool { return e.fault == "restart_daemon" && e.hit[0] == sw }

// explain returns the README's name for the bug that has a finding's symptom, if its trigger came before it.
func (j *judge) explain(f finding, events []event) string {
	const cached = 1 // For so many seconds, a bridge may go by its cache.
	for _, e := range events {
		switch {
		case e.began > f.seen:
		case f.at == uplink && e.restarts(uplink.sw) && f.fate == spoofed && !j.anyEntered(uplink.sw, e.made, f.sent-cached):
			return "table-0-before-agent"
		case f.symptom == fellOut && (e.replugs(f.sender) || e.restarts(f.sender.sw)) && !between(j.entered[f.service], e.made, f.sent-cached):
			return "replugged-tenant-falls-to-table-0"
		case (f.symptom == wrongPort || f.symptom == fellOut) && e.replugs(f.at) && e.replugs(f.exit()) && f.sent < e.made+cached:
			return "new-port-gets-deleted-ports-packets"
		}
	}
	return ""
}

// exit returns the port that a datagram may leave by.
func (d *datagram) exit() end {
	if d.service == nil {
		return uplink
	}
	return d.service.to
}

func between(sorted []float64, from, to float64) bool {
	i, _ := slices.BinarySearch(sorted, from)
	return i < len(sorted) && sorted[i] < to
}

func (j *judge) anyEntered(sw string, from, to float64) bool {
	for s, times := range j.entered {
		if s.from.sw == sw && between(times, from, to) {
			return true
		}
	}
	return false
}

// report prints the findings by symptom, with the first of each burst of a new one, and reports whether any is new. findings.log gets them all.
func (j *judge) report(events []event, issues string) (news bool) {
	for _, times := range j.entered {
		slices.Sort(times)
	}
	counts, bursts, last := map[string]int{}, map[string][]finding{}, map[string]float64{}
	var all []byte
	for _, f := range j.findings {
		title := "NEW: " + f.symptom
		if name := j.explain(f, events); name != "" && strings.Contains(issues, name) {
			title = "open bug " + name + ": " + f.symptom
		} else if news = true; f.seen-last[title] > 2 || f.symptom == stayedDown {
			bursts[title] = append(bursts[title], f)
		}
		counts[title]++
		last[title] = f.seen
		all = fmt.Appendf(all, "%.3f %s: %s: %v\n", f.seen, title, f.detail, f.datagram)
	}
	check(os.WriteFile("findings.log", all, 0o600))
	for _, title := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%s (%d)\n", title, counts[title])
		for _, f := range bursts[title][:min(len(bursts[title]), 6)] {
			fmt.Printf("    %s: %v\n", f.detail, f.datagram)
			before := slices.DeleteFunc(slices.Clone(events), func(e event) bool { return e.began > f.seen })
			for _, e := range before[max(len(before)-4, 0):] {
				fmt.Printf("        %.2f s after %s %v\n", f.seen-e.began, e.fault, e.hit)
			}
		}
	}
	return news
}

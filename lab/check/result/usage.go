package result

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

const mebibyte = 1 << 20

// cpuUse is the CPU time that a process used over the stretch of the schedule that has samples,
// and the reports that became final in it.
type cpuUse struct {
	cpu, wall time.Duration
	reports   int
}

func (u cpuUse) cores() float64 { return ratio(u.cpu.Seconds(), u.wall.Seconds()) }

func (rec *records) cpuUse(l *life, log *finalLog, span time.Duration) (use cpuUse) {
	for i := 1; i < len(l.usage); i++ {
		before, after := l.usage[i-1], l.usage[i]
		if middle := rec.at((before.Time + after.Time) / 2); middle >= 0 && middle <= span {
			use.cpu += time.Duration(after.GetUsage().CpuMicros-before.GetUsage().CpuMicros) * time.Microsecond
			use.wall += rec.at(after.Time) - rec.at(before.Time)
			use.reports += log.reportsBy(rec.at(after.Time)) - log.reportsBy(rec.at(before.Time))
		}
	}
	return use
}

func (r *Result) measureUsage(rec *records, log *finalLog, span time.Duration) {
	controllers, uses := map[string]Process{}, map[string]cpuUse{}
	for _, l := range rec.lives {
		use := rec.cpuUse(l, log, span)
		p := controllers[l.Name]
		for _, record := range l.usage {
			u := record.GetUsage()
			p.PeakRSSMiB, p.DiskMiB = max(p.PeakRSSMiB, float64(u.PeakRssBytes/mebibyte)), max(p.DiskMiB, float64(u.DiskBytes/mebibyte))
			if at := rec.at(record.Time); at >= 0 && at <= span {
				p.StormRSSMiB = max(p.StormRSSMiB, float64(u.RssBytes/mebibyte))
			}
		}
		switch l.Role {
		case history.Switches:
			r.Harness.SwitchCores = rounded(r.Harness.SwitchCores + use.cores())
		case history.Readers, history.Writers:
			r.Harness.ReaderCores = rounded(r.Harness.ReaderCores + use.cores())
		case history.Controller:
			before := uses[l.Name]
			use = cpuUse{before.cpu + use.cpu, before.wall + use.wall, before.reports + use.reports}
			uses[l.Name] = use
			p.Name, p.CPUCores, p.MicrosPerReport = l.Name, use.cores(), ratio(float64(use.cpu.Microseconds()), float64(use.reports))
			controllers[l.Name] = p
		}
	}
	r.Harness.Lag = rec.lag()
	r.Harness.MaxLagMS = r.Harness.Lag.Max
	for _, name := range slices.SortedFunc(maps.Keys(controllers), byNumber) {
		r.Controllers = append(r.Controllers, controllers[name])
	}
}

func (rec *records) lag() (s Spread) {
	counts, total := map[int]int{}, 0
	for _, l := range rec.lives {
		for _, record := range l.usage {
			s.Max = max(s.Max, millis(time.Duration(record.GetUsage().LagMicros)*time.Microsecond))
			for class, n := range record.GetUsage().LagCounts {
				counts[class], total = counts[class]+int(n), total+int(n)
			}
		}
	}
	rank := func(percent int) float64 {
		class := 0
		for below := counts[0]; below < (total*percent+99)/100; below += counts[class] {
			class++
		}
		return min(s.Max, millis(history.LagLimit(class)))
	}
	s.P50, s.P99 = rank(50), rank(99)
	return s
}

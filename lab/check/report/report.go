// Package report draws a drill's result as one HTML page that needs no script and no network.
package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

//go:embed report.html.tmpl
var pageText string

var page = template.Must(template.New("report").Parse(pageText))

// The plot's size in the units of its SVG. Offered updates are drawn in a strip below it.
const (
	width, height       = 1000, 300
	stripTop, stripSize = height + 40, 60
	// The latency axis is logarithmic from 1 ms, and has at least this many decades.
	leastDecades = 3
	// labelRows staggers the labels of marks, and closeMarks joins those that are too near to tell apart.
	labelRows, closeMarks = 4, 3
)

type line struct{ Class, Path string }

type tick struct {
	Place float64
	Label string
}

type mark struct {
	X, LabelY   float64
	Class, Text string
}

type drawing struct {
	*result.Result
	Lines          []line
	Offered        string
	PeakRate       float64
	XTicks, YTicks []tick
	Rules          []mark
}

// Write writes the page.
func Write(w io.Writer, r *result.Result) error {
	span := max(r.DurationS, 1)
	decades := max(leastDecades, math.Ceil(math.Log10(r.Latency.Max)))
	x := func(at time.Duration) float64 { return math.Round(10*width*min(at.Seconds()/span, 1)) / 10 }
	y := func(ms float64) float64 { return math.Round(10*height*(1-math.Log10(max(ms, 1))/decades)) / 10 }

	d := drawing{Result: r, PeakRate: 1}
	trace := func(series []result.Slice, value func(result.Slice) float64) string {
		var path strings.Builder
		for _, s := range series {
			fmt.Fprintf(&path, "L%g %g", x(s.At), value(s))
		}
		return strings.Replace(path.String(), "L", "M", 1)
	}
	timed := slices.DeleteFunc(slices.Clone(r.Series), func(s result.Slice) bool { return s.Max == 0 })
	d.Lines = []line{
		{"max", trace(timed, func(s result.Slice) float64 { return y(s.Max) })},
		{"p99", trace(timed, func(s result.Slice) float64 { return y(s.P99) })},
		{"p50", trace(timed, func(s result.Slice) float64 { return y(s.P50) })},
	}
	for _, s := range r.Series {
		d.PeakRate = max(d.PeakRate, math.Round(s.PerS))
	}
	d.Offered = trace(r.Series, func(s result.Slice) float64 { return math.Round(stripTop + stripSize*(1-s.PerS/d.PeakRate)) })

	for decade := range int(decades) + 1 {
		for _, step := range []float64{1, 2, 5} {
			if ms := step * math.Pow10(decade); y(ms) >= 0 {
				d.YTicks = append(d.YTicks, tick{y(ms), fmt.Sprintf("%.0f", ms)})
			}
		}
	}
	step := math.Pow10(int(math.Floor(math.Log10(span / 2))))
	for i := 0.0; i*step <= span; i++ {
		d.XTicks = append(d.XTicks, tick{x(time.Duration(i * step * float64(time.Second))), fmt.Sprintf("%.4g", i*step)})
	}
	for _, m := range r.Marks {
		rule := mark{X: x(m.At), LabelY: float64(-8 - 13*(len(d.Rules)%labelRows)), Class: "leader", Text: m.Text}
		if m.Fault {
			rule.Class = "fault"
		}
		if last := len(d.Rules) - 1; last >= 0 && d.Rules[last].Class == rule.Class && rule.X-d.Rules[last].X < closeMarks {
			d.Rules[last].Text += ", " + m.Text
			continue
		}
		d.Rules = append(d.Rules, rule)
	}
	return page.Execute(w, d)
}

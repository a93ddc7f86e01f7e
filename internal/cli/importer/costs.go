package importer

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// How far rounding to a whole cost may move a value, as a share of it.
const (
	// exactly allows for the arithmetic of floats alone.
	exactly = 1e-13
	// atWorst is for the file's values when no scale makes them all whole, as with a third.
	atWorst = 0.01
	// estimated is for great-circle distances, which only estimate a fibre's length.
	estimated = 0.05
)

var (
	lengthForm = regexp.MustCompile(`^(\d[\d.,]*(?:e[-+]?\d+)?|\.\d+)\s*([a-z]*)$`)
	// ambiguous is a thousand in London, and about one in Berlin.
	ambiguous = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}$`)

	kilometersPer = map[string]float64{
		"": 1, "km": 1, "kilometers": 1, "m": 1e-3, "meters": 1e-3, "cm": 1e-5, "centimeters": 1e-5,
		"mi": 1.609344, "miles": 1.609344, "ft": 0.0003048, "feet": 0.0003048, "in": 0.0000254, "inches": 0.0000254,
	}
)

// kilometers reads a length such as "12.5" or "300 m". It returns NaN for anything else.
func kilometers(text string) float64 {
	m := lengthForm.FindStringSubmatch(strings.ToLower(text))
	if m == nil || kilometersPer[m[2]] == 0 || ambiguous.MatchString(m[1]) {
		return math.NaN()
	}
	return number(strings.Replace(m[1], ",", ".", 1)) * kilometersPer[m[2]]
}

// usesMetric reports whether any edge has a metric. They must all have it under one key, since a
// cost and a weight need not be on one scale.
func (g *graph) usesMetric() (bool, error) {
	var first *edge
	for i := range g.edges {
		switch e := &g.edges[i]; {
		case math.IsNaN(e.metric):
		case first == nil:
			first = e
		case e.metricKey != first.metricKey:
			if e.metricKey < first.metricKey {
				e, first = first, e
			}
			return false, g.errorf(e.line, "this link has a %s and no %s, but that on line %d has a %[2]s; use one key for all links",
				metricKeys[e.metricKey], metricKeys[first.metricKey], first.line)
		}
	}
	if first == nil {
		return false, g.badLength
	}
	return true, nil
}

// measure is a link's metric or length.
type measure struct {
	value float64
	// tolerance is exactly or estimated.
	tolerance float64
	line      int
}

func (m measure) cost(scale float64) uint32 { return uint32(max(1, math.Round(m.value*scale))) }

func (m measure) fits(scale, tolerance float64) bool {
	return m.value == 0 || math.Abs(float64(m.cost(scale))-m.value*scale) <= tolerance*m.value*scale
}

// linkCosts turns the cables' metrics, or else their lengths, into whole costs of the same ratios.
// A link with no value gets the median of the others.
func linkCosts(g *graph, cables []cable, switches []netfile.Switch, metric bool) ([]uint32, error) {
	measureOf := func(c cable) measure {
		if a, b := switches[c.ends[0].node].Position, switches[c.ends[1].node].Position; !metric && math.IsNaN(c.value) && a != nil && b != nil {
			return measure{a.Kilometers(*b), estimated, c.line}
		}
		return measure{c.value, exactly, c.line}
	}
	given := make([]measure, 0, len(cables))
	for _, c := range cables {
		if m := measureOf(c); !math.IsNaN(m.value) {
			given = append(given, m)
		}
	}
	basis, scale, fallback := "length in km", 1.0, uint32(1)
	if metric {
		basis = "the file's metric"
	}
	if len(given) > 0 {
		slices.SortStableFunc(given, func(a, b measure) int { return cmp.Compare(a.value, b.value) })
		var err error
		if scale, err = scaleFor(g, given); err != nil {
			return nil, err
		}
		fallback = given[len(given)/2].cost(scale)
	}
	if scale > 1 {
		basis += fmt.Sprintf(", times %.0f to keep its fractions", scale)
	}
	costs := make([]uint32, len(cables))
	for i, c := range cables {
		if m := measureOf(c); math.IsNaN(m.value) {
			costs[i] = fallback
		} else {
			costs[i] = m.cost(scale)
		}
	}
	g.note("costs taken from "+basis, len(given))
	g.note(fmt.Sprintf("costs set to %d for lack of a metric or length", fallback), len(cables)-len(given))
	return costs, nil
}

// scaleFor returns the first of 1, 1,000, 10,000 and so on that loses nothing of the sorted measures.
// If the largest would pass the highest cost before that, it returns the last power of ten at which it does not.
func scaleFor(g *graph, sorted []measure) (float64, error) {
	const usual, highest = 3, 300 // exponents
	largest := sorted[len(sorted)-1]
	if largest.value > netfile.MaxCost {
		return 0, g.errorf(largest.line, "the cost %.0f is above %d", largest.value, netfile.MaxCost)
	}
	scale := 1.0
	for exponent := 0; exponent <= highest && largest.value*math.Pow10(exponent) <= netfile.MaxCost; exponent++ {
		scale = math.Pow10(exponent)
		if (exponent == 0 || exponent >= usual) && !slices.ContainsFunc(sorted, func(m measure) bool { return !m.fits(scale, m.tolerance) }) {
			return scale, nil
		}
		// Meters are as fine as coordinates get.
		if exponent == usual && !slices.ContainsFunc(sorted, func(m measure) bool { return m.tolerance == exactly && !m.fits(scale, exactly) }) {
			return scale, nil
		}
	}
	for _, m := range sorted {
		if m.tolerance == exactly && !m.fits(scale, atWorst) {
			return 0, g.errorf(m.line, "the cost %s is too small beside %s, on line %d, for both to be whole numbers up to %d in the same ratio",
				netfile.FormatFloat(m.value), netfile.FormatFloat(largest.value), largest.line, netfile.MaxCost)
		}
	}
	return scale, nil
}

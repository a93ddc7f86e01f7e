package netfile

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var errEmpty = errors.New("the cell is empty")

// Row is one row of a table. A getter that meets a bad cell fails the row and
// returns a value of no meaning. The first failure ends the reading, and is
// the one reported, so a caller can fill a struct with no checks in between.
type Row struct {
	header header
	names  []string
	cells  []string
	line   int
	err    error
}

// Line returns the row's line in the file, counted from 1.
func (r *Row) Line() int { return r.line }

// Failed reports whether the row has failed.
func (r *Row) Failed() bool { return r.err != nil }

// Failf fails the row, unless it has failed already.
func (r *Row) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

// Check fails the row if err, a fault in the given column, is not nil.
func (r *Row) Check(column int, err error) {
	if err != nil {
		r.Failf("%s: %w", r.names[column], err)
	}
}

// holdsData is false for an empty row, for the header repeated where two files
// were joined, and for a row that overflows the header, which fails.
func (r *Row) holdsData() bool {
	filled := func(cell string) bool { return strings.TrimSpace(cell) != "" }
	if !slices.ContainsFunc(r.cells, filled) || slices.Equal(r.cells, r.header.headings) {
		return false
	}
	if width := len(r.header.headings); len(r.cells) > width && slices.ContainsFunc(r.cells[width:], filled) {
		r.Failf("the row has %d cells but the header has %d; put quotes round a value that holds %q",
			len(r.cells), width, r.header.separator)
		return false
	}
	return true
}

// Text returns a cell without the spaces round it, or "" if it is absent.
func (r *Row) Text(column int) string {
	place := r.header.places[column]
	if place < 0 || place >= len(r.cells) {
		return ""
	}
	return unguard(strings.TrimSpace(r.cells[place]))
}

// Heading returns a column's heading as the file spells it, or "" if the file lacks the column.
func (r *Row) Heading(column int) string {
	if place := r.header.places[column]; place >= 0 {
		return strings.TrimSpace(r.header.headings[place])
	}
	return ""
}

// Name returns a cell that must pass [CheckName].
func (r *Row) Name(column int) string {
	text := r.Text(column)
	r.Check(column, CheckName(text))
	return text
}

// Label returns a cell that must pass [CheckLabel].
func (r *Row) Label(column int) string {
	text := r.Text(column)
	r.Check(column, CheckLabel(text))
	return text
}

// Switch returns a cell that must name a switch in index; see [Network.Index].
func (r *Row) Switch(column int, index map[string]int) string {
	name := r.Text(column)
	if _, ok := index[name]; !ok {
		r.reject(column, "is not in "+SwitchesFile)
	}
	return name
}

// Keyword returns the one of words that a cell spells, in any letter case.
func Keyword[T ~string](r *Row, column int, words []T) T {
	text := r.Text(column)
	for _, word := range words {
		if strings.EqualFold(text, string(word)) {
			return word
		}
	}
	r.reject(column, fmt.Sprintf("is not one of %v", words))
	return ""
}

// formatted is a number in a cell formatted with decimals or an exponent. Three
// decimals are left out: "1.000" is one in London and a thousand in Berlin.
var formatted = regexp.MustCompile(`^\d+([.,]00?|([.,]\d+)?[eE]\+?\d\d?)$`)

// unformat returns the digits of a whole number that is formatted so.
func unformat(text string) (digits string, is bool) {
	if !formatted.MatchString(text) {
		return "", false
	}
	x, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64) // the pattern admits only floats
	return FormatFloat(x), x == math.Trunc(x)
}

// Uint returns a cell that must be a whole number from least to most.
func (r *Row) Uint(column int, least, most uint32) uint32 {
	text := r.Text(column)
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		digits, _ := unformat(text)
		n, err = strconv.ParseUint(digits, 10, 32)
	}
	if err != nil || n < uint64(least) || n > uint64(most) {
		r.reject(column, fmt.Sprintf("is not a whole number from %d to %d, written without separators", least, most))
	}
	return uint32(n)
}

var threeDigits = regexp.MustCompile(`^\d{3}(\D|$)`)

// pointed returns a cell with a point for its decimal comma. Outside files separated
// by semicolons a value such as "1,234" could mean two things, and keeps its comma.
func (r *Row) pointed(column int) string {
	text := r.Text(column)
	if whole, fraction, ok := strings.Cut(text, ","); ok && (r.header.separator == ';' || !threeDigits.MatchString(fraction)) {
		return whole + "." + fraction
	}
	return text
}

// Float returns a cell that must be a number from least to most.
func (r *Row) Float(column int, least, most float64) float64 {
	x, err := strconv.ParseFloat(r.pointed(column), 64)
	if err != nil || math.IsNaN(x) || x < least || x > most {
		r.reject(column, fmt.Sprintf("is not a number from %.0f to %.0f, written without thousands separators", least, most))
	}
	return x
}

// grouped is a quantity whose point may set off thousands.
var grouped = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`)

// RefuseGrouped fails the row if a cell starts like "1.500" and may mean 1500. It cannot in a file
// separated by commas, since a spreadsheet that saves those has a decimal point.
func (r *Row) RefuseGrouped(column int) {
	if r.header.separator != ',' && grouped.MatchString(r.Text(column)) {
		r.reject(column, "may have a thousands separator; write it without one, or with another number of decimals")
	}
}

// Prefix returns a cell that must be an IPv4 or IPv6 prefix, or one address.
func (r *Row) Prefix(column int) netip.Prefix {
	prefix, err := ParsePrefix(r.Text(column))
	if err != nil {
		r.reject(column, err.Error())
	}
	return prefix
}

// ParsePrefix reads an IPv4 or IPv6 prefix, or one address. An error reads on from the text's quotation.
func ParsePrefix(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		if addr, err := netip.ParseAddr(text); err == nil && addr.Zone() == "" {
			return netip.PrefixFrom(addr, addr.BitLen()), nil
		}
		return prefix, errors.New("is not a prefix such as 10.1.0.0/16 or 2001:db8::/32")
	}
	if prefix != prefix.Masked() {
		return prefix, fmt.Errorf("has bits set beyond its length; did you mean %s?", prefix.Masked())
	}
	return prefix, nil
}

func (r *Row) reject(column int, why string) {
	if text := r.Text(column); text != "" {
		r.Check(column, fmt.Errorf("%.80q %s", text, why))
	} else {
		r.Check(column, errEmpty)
	}
}

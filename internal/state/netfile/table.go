package netfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

const (
	// headerWindow is how far into a file the header row may lie.
	headerWindow = 64 << 10
	// maxRowBytes bounds the memory that one row, or an unclosed quote, can take.
	maxRowBytes = 1 << 20
)

var (
	errLongRow   = errors.New("the row is longer than 1 MiB; is a quote left open?")
	errSwallowed = errors.New("a quote here is closed only on a later line, which looks like a row of its own; remove the quote, or the line break")
)

// Schema names a table's columns. A [Row] addresses them by their place in
// Required followed by Optional, whatever their order in the file. Other
// columns in the file are ignored.
type Schema struct {
	Required []string
	Optional []string
	// Aliases maps other spellings of a heading to a column's name.
	Aliases map[string]string
	// StandIns maps a required column to an optional one that a file or a row may have in its place.
	StandIns map[string]string
}

// Columns returns the names of all columns, the required ones first.
func (s Schema) Columns() []string { return slices.Concat(s.Required, s.Optional) }

// Error is a fault at one line of a file.
type Error struct {
	File string
	Line int
	Err  error
}

func (e *Error) Error() string { return fmt.Sprintf("%s, line %d: %v", e.File, e.Line, e.Err) }

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Err }

// ReadTable calls visit for each row of the CSV file at path, and stops at the
// first row that fails. The Row is valid only during the call.
func ReadTable(path string, schema Schema, visit func(*Row)) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(refuseMisnamed(path, schema), err)
	} else if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	return ScanTable(f, path, schema, visit)
}

// ReadOptionalTable is [ReadTable] for a file that need not exist.
func ReadOptionalTable(path string, schema Schema, visit func(*Row)) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return refuseMisnamed(path, schema)
	}
	return ReadTable(path, schema, visit)
}

// ScanTable is [ReadTable] for a stream. Errors call it by name.
func ScanTable(src io.Reader, name string, schema Schema, visit func(*Row)) error {
	text := bufio.NewReaderSize(decoded(src), headerWindow)
	start, err := text.Peek(headerWindow)
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", name, err)
	}
	head, err := findHeader(start, schema)
	if err != nil {
		return &Error{name, head.line, err}
	}
	if line := head.rowAbove(start); line > 0 {
		return &Error{name, line, fmt.Errorf("this looks like a row, but the header is below it, on line %d; move the header to the top, or if this is a title, delete it", head.line)}
	}
	if _, err := text.Discard(head.end); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	body := &io.LimitedReader{R: text}
	if head.bareCR {
		body.R = transform.NewReader(text, runes.Map(crToLF))
	}
	records := csv.NewReader(body)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = head.separator, -1, true
	records.TrimLeadingSpace = head.separator != '\t'

	row := &Row{header: head, names: schema.Columns(), line: head.line}
	for {
		body.N = maxRowBytes
		row.cells, err = records.Read()
		if body.N == 0 {
			return &Error{name, row.line + 1, errLongRow}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return &Error{name, head.line + syntax.StartLine, syntax.Err}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		line, _ := records.FieldPos(0)
		row.line = head.line + line
		if head.swallowsRow(row.cells) {
			return &Error{name, row.line, errSwallowed}
		}
		if row.holdsData() {
			visit(row)
		}
		if row.err != nil {
			return &Error{name, row.line, row.err}
		}
	}
}

func decoded(src io.Reader) io.Reader {
	return transform.NewReader(src, unicode.BOMOverride(transform.Nop))
}

func crToLF(c rune) rune {
	if c == '\r' {
		return '\n'
	}
	return c
}

// header is what the header row says about the rows below it.
type header struct {
	line      int  // counted from 1
	end       int  // offset of the first byte after the row
	bareCR    bool // lines end in a carriage return alone
	separator rune
	headings  []string
	places    []int    // for each column of the schema, its cell, or -1
	required  [][2]int // for each required column, its cell and its stand-in's
	missing   []string
	repeated  string
}

// findHeader returns the first line that, under one of the usual separators,
// names every required column. Lines above it are titles; see rowAbove.
func findHeader(text []byte, schema Schema) (header, error) {
	nearest := header{line: 1, missing: schema.Required}
	for line, offset := 1, 0; offset < len(text); line++ {
		content, ending := cutLine(text[offset:])
		offset += len(content) + len(ending)
		for _, separator := range ",;\t|" {
			h := parseHeader(content, separator, schema)
			h.line, h.end, h.bareCR = line, offset, string(ending) == "\r"
			switch {
			case len(h.missing) == 0 && h.repeated != "":
				return h, fmt.Errorf("two columns are headed %s", h.repeated)
			case len(h.missing) == 0:
				return h, nil
			case len(h.missing) < len(nearest.missing):
				nearest = h
			}
		}
	}
	want := strings.Join(schema.Required, ",")
	if len(nearest.missing) == len(schema.Required) {
		return nearest, fmt.Errorf("no header row; expected CSV text with the columns %s", want)
	}
	return nearest, fmt.Errorf("the header row lacks %s; expected the columns %s", strings.Join(nearest.missing, " and "), want)
}

// rowAbove returns a line above the header at which a row fills every required column, or 0. Sorting a file
// together with its header leaves such rows, and they must not pass for titles.
//
// It reads the text both by lines, since a title may leave a quote open, and by records, since a cell may hold a line break.
func (h header) rowAbove(text []byte) int {
	var above []byte
	for line := 1; line < h.line; line++ {
		content, ending := cutLine(text)
		if h.isRow(splitLine(content, h.separator)) {
			return line
		}
		text, above = text[len(content)+len(ending):], append(append(above, content...), '\n')
	}
	for records := leniently(above, h.separator); ; {
		cells, err := records.Read()
		if err != nil {
			return 0
		}
		if h.isRow(cells) {
			line, _ := records.FieldPos(0)
			return line
		}
	}
}

// isRow reports whether some cells fill every required column.
func (h header) isRow(cells []string) bool {
	filled := func(place int) bool { return place >= 0 && place < len(cells) && strings.TrimSpace(cells[place]) != "" }
	return !slices.ContainsFunc(h.required, func(either [2]int) bool { return !filled(either[0]) && !filled(either[1]) })
}

// swallowsRow reports whether a record would be several rows without the quotes of some cell. Two stray quotes, such as ditto
// marks, make one cell of all between them.
func (h header) swallowsRow(cells []string) bool {
	for place, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		rows, lines := 0, strings.Split(cell, "\n")
		for i, line := range lines {
			own := strings.Split(line, string(h.separator))
			if i == 0 {
				own = slices.Concat(cells[:min(place, len(h.headings))], own)
			} else if i == len(lines)-1 && len(own) == place+1 {
				own = append(own, cells[place+1:]...)
			}
			if len(own) > 1 && h.isRow(own) {
				rows++
			}
		}
		if rows > 1 {
			return true
		}
	}
	return false
}

func leniently(text []byte, separator rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.LazyQuotes, r.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return r
}

// splitLine returns no cells for a line that is not CSV.
func splitLine(line []byte, separator rune) []string {
	cells, _ := leniently(line, separator).Read()
	return cells
}

func cutLine(text []byte) (content, ending []byte) {
	i := bytes.IndexAny(text, "\r\n")
	switch {
	case i < 0:
		return text, nil
	case bytes.HasPrefix(text[i:], []byte("\r\n")):
		return text[:i], text[i : i+2]
	}
	return text[:i], text[i : i+1]
}

func parseHeader(line []byte, separator rune, schema Schema) header {
	h := header{separator: separator, missing: schema.Required}
	if !bytes.ContainsRune(line, separator) && len(schema.Required) > 1 {
		return h
	}
	h.headings = splitLine(line, separator)
	folded := make([]string, len(h.headings))
	for i, heading := range h.headings {
		folded[i] = foldHeading(heading)
	}
	h.missing = nil
	for _, column := range schema.Columns() {
		key := foldHeading(column)
		place := slices.Index(folded, key)
		if place >= 0 && slices.Contains(folded[place+1:], key) {
			h.repeated = column
		}
		if place < 0 {
			place = schema.aliasPlace(folded, column)
		}
		h.places = append(h.places, place)
	}
	for i, column := range schema.Required {
		either := [2]int{h.places[i], -1}
		if other, has := schema.StandIns[column]; has {
			either[1] = h.places[slices.Index(schema.Columns(), other)]
		}
		if h.required = append(h.required, either); either == [2]int{-1, -1} {
			h.missing = append(h.missing, column)
		}
	}
	return h
}

// aliasPlace returns the leftmost heading that is another name for column, or -1.
func (s Schema) aliasPlace(folded []string, column string) int {
	return slices.IndexFunc(folded, func(heading string) bool {
		for alias, target := range s.Aliases {
			if target == column && foldHeading(alias) == heading {
				return true
			}
		}
		return false
	})
}

// foldHeading makes "A Port", "a-port" and "a_port" the same heading.
func foldHeading(heading string) string {
	return strings.Map(func(c rune) rune {
		if strings.ContainsRune(" \t\u00a0_-", c) {
			return -1
		}
		return c
	}, strings.ToLower(heading))
}

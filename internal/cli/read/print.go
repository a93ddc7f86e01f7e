package read

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/client"
)

// printer writes lines and aligned rows. Flush reports any failure to write.
type printer struct{ *tabwriter.Writer }

func newPrinter(out io.Writer) *printer { return &printer{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)} }

func (p *printer) line(format string, args ...any) { p.row(fmt.Sprintf(format, args...)) }

func (p *printer) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = harmless(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(p, strings.Join(texts, "\t"))
}

// harmless quotes text that could steer a terminal. A controller or a switch may have chosen it.
func harmless(text string) string {
	if strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) || c == unicode.ReplacementChar }) {
		return strconv.Quote(text)
	}
	return text
}

func when(t *timestamppb.Timestamp) string {
	if t == nil {
		return "never"
	}
	return t.AsTime().Format(time.RFC3339)
}

// orDash shows a value that may be unset.
func orDash[T comparable](value T) any {
	if value == *new(T) {
		return "-"
	}
	return value
}

// message gives an API message its JSON form, with every field present.
type message[M proto.Message] struct{ of M }

// MarshalJSON implements json.Marshaler.
func (m message[M]) MarshalJSON() ([]byte, error) {
	text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.of)
	if d, _ := any(m.of).(*client.Difference); err != nil || d.GetSwitch() == nil {
		return text, err
	}
	var difference map[string]map[string]map[string]json.RawMessage
	if err := json.Unmarshal(text, &difference); err != nil {
		return nil, err
	}
	for _, sw := range difference["switch"] { // It comes without its links, and an empty list would say that it has none.
		delete(sw, "links")
	}
	return json.Marshal(difference)
}

func messages[M proto.Message](list []M) []message[M] {
	out := make([]message[M], len(list))
	for i, m := range list {
		out[i].of = m
	}
	return out
}

package fact

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// Statements reads a switch's own statements about its ports from first to last, or to the end if
// last is empty. It does not read the other ends, so the proof is one path and about 35 bytes a
// port. If there are more than limit, next names the first port left out.
func (r *Reader) Statements(sw ident.Switch, first, last string, limit int) (ports []Port, next string) {
	keys := merkle.Prefix(AppendPortKey(nil, sw, ""))
	keys.From = AppendPortKey(nil, sw, first)
	if last != "" {
		keys.To = append(AppendPortKey(nil, sw, last), 0)
	}
	entries, more := r.scan(keys, limit)
	ports = slices.Grow(ports, len(entries))
	for _, e := range entries {
		p, err := DecodePort(e.Key, e.Value)
		r.fail(err)
		ports = append(ports, p)
	}
	if more != nil {
		next = string(more[switchKeySize:])
	}
	return ports, next
}

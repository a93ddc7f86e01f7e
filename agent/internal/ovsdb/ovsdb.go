// Package ovsdb reads, changes and watches the database of Open vSwitch, through its local socket.
package ovsdb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// patience is how long the database may take to answer, as on the OpenFlow socket.
const patience = 30 * time.Second

// ErrChanged says that the rows were not as an [Unchanged] expected.
var ErrChanged = errors.New("the database has changed meanwhile")

// Database is the path of an OVSDB socket. Its protocol is that of RFC 7047.
type Database string

type (
	// Operation is one step of a transaction.
	Operation map[string]any
	// Condition is a column, a comparison and a value.
	Condition [3]any
	// Row has the columns that are read of any table.
	Row struct {
		Name            string
		Target          string
		Type            OptionalText
		Ofport          Optional
		OfportRequest   Optional `json:"ofport_request"`
		Error           OptionalText
		Options         TextMap
		FailMode        OptionalText `json:"fail_mode"`
		DatapathType    string       `json:"datapath_type"`
		NextCfg         int          `json:"next_cfg"`
		Mirrors         UUIDs
		Protocols       Texts
		MTU             Optional
		MTURequest      Optional `json:"mtu_request"`
		LinkResets      Optional `json:"link_resets"`
		ID              UUIDs    `json:"_uuid"`
		BFD             TextMap
		Protected       bool
		Status          TextMap
		RSTPStatus      TextMap `json:"rstp_status"`
		Controller      UUIDs
		Ports           UUIDs
		Interfaces      UUIDs
		OtherConfig     TextMap      `json:"other_config"`
		ExternalIDs     TextMap      `json:"external_ids"`
		LinkState       OptionalText `json:"link_state"`
		CFMFault        OptionalBool `json:"cfm_fault"`
		MAC             OptionalText
		MACInUse        OptionalText `json:"mac_in_use"`
		STP             bool         `json:"stp_enable"`
		RSTP            bool         `json:"rstp_enable"`
		SelectSrcPort   UUIDs        `json:"select_src_port"`
		SelectDstPort   UUIDs        `json:"select_dst_port"`
		OutputPort      UUIDs        `json:"output_port"`
		QoS             UUIDs
		PolicingRate    int `json:"ingress_policing_rate"`
		PolicingPackets int `json:"ingress_policing_kpkts_rate"`
		// These are only copied.
		Tag, Trunks, CVLANs json.RawMessage
		VLANMode            json.RawMessage `json:"vlan_mode"`
	}
	// Whole is a row with all its columns, whichever they are.
	Whole map[string]json.RawMessage
	// UUIDs is a column that names rows.
	UUIDs []string
	// Texts is a column that has a set of them.
	Texts []string
	// TextMap is a column that maps text to text.
	TextMap map[string]string
	// Optional is a column that may have no value, which is read as zero.
	Optional int
	// OptionalText is the same for a text.
	OptionalText string
	// OptionalBool is the same for a truth value.
	OptionalBool bool
)

// UUID returns the row's own.
func (r *Row) UUID() string { return strings.Join(r.ID, "") }

// Pair is a map with one key.
func Pair(key, value string) TextMap { return TextMap{key: value} }

// UnmarshalJSON reads a set, which if it has one member is written as that alone.
func (u *UUIDs) UnmarshalJSON(b []byte) error {
	var tagged [2]any
	if err := json.Unmarshal(b, &tagged); err != nil {
		return err
	}
	members, isSet := tagged[1].([]any)
	if !isSet {
		members = []any{tagged[:]}
	}
	for _, m := range members {
		id, ok := m.([]any)
		if !ok || len(id) != 2 {
			return fmt.Errorf("%v does not name a row", m)
		}
		*u = append(*u, fmt.Sprint(id[1]))
	}
	return nil
}

// UnmarshalJSON reads a set, or its only member.
func (t *Texts) UnmarshalJSON(b []byte) error {
	if b[0] == '[' {
		return json.Unmarshal(b, &[2]any{new(string), (*[]string)(t)})
	}
	*t = Texts{""}
	return json.Unmarshal(b, &(*t)[0])
}

// UnmarshalJSON reads a map.
func (m *TextMap) UnmarshalJSON(b []byte) error {
	var pairs [][2]string
	err := json.Unmarshal(b, &[2]any{new(string), &pairs})
	*m = TextMap{}
	for _, p := range pairs {
		(*m)[p[0]] = p[1]
	}
	return err
}

// MarshalJSON writes a map.
func (m TextMap) MarshalJSON() ([]byte, error) {
	pairs := make([][2]string, 0, len(m))
	for key, value := range m {
		pairs = append(pairs, [2]string{key, value})
	}
	return json.Marshal([]any{"map", pairs})
}

// UnmarshalJSON reads a number or none.
func (o *Optional) UnmarshalJSON(b []byte) error { return unmarshalOptional(b, (*int)(o)) }

// UnmarshalJSON reads a text or none.
func (o *OptionalText) UnmarshalJSON(b []byte) error { return unmarshalOptional(b, (*string)(o)) }

// UnmarshalJSON reads a truth value or none.
func (o *OptionalBool) UnmarshalJSON(b []byte) error { return unmarshalOptional(b, (*bool)(o)) }

// Is reports whether a key has a truth value, as Open vSwitch reads it.
func (m TextMap) Is(key string, value bool) bool {
	return strings.EqualFold(m[key], strconv.FormatBool(value))
}

// IsUnset reports whether a column was not read, or has the value that a new row's has.
func IsUnset(value json.RawMessage) bool {
	return slices.Contains([]string{"", `["set",[]]`, `["map",[]]`, "0", "false", `""`}, string(value))
}

func unmarshalOptional(b []byte, value any) error {
	if b[0] == '[' { // Only the empty set is written so.
		return nil
	}
	return json.Unmarshal(b, value)
}

// Select asks for the rows of a table that meet all the conditions.
func Select(table string, where ...Condition) Operation {
	return Operation{"op": "select", "table": table, "where": append([]Condition{}, where...)}
}

// With keeps a selection to some columns.
func (o Operation) With(columns ...string) Operation {
	o["columns"] = columns
	return o
}

// Transact carries out all the operations or none, and returns the rows that each selected.
func (d Database) Transact(ctx context.Context, operations ...Operation) ([][]Row, error) {
	return transact[Row](ctx, d, operations)
}

// ReadWhole is Transact for a caller that must see every column.
func (d Database) ReadWhole(ctx context.Context, operations ...Operation) ([][]Whole, error) {
	return transact[Whole](ctx, d, operations)
}

func transact[R any](ctx context.Context, d Database, operations []Operation) ([][]R, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", string(d))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	params := []any{"Open_vSwitch"}
	for _, o := range operations {
		params = append(params, o)
	}
	if err := json.NewEncoder(conn).Encode(map[string]any{"id": 1, "method": "transact", "params": params}); err != nil {
		return nil, err
	}
	var answer struct {
		Error  any
		Result []struct {
			Rows           []R
			Error, Details string
		}
	}
	if err := json.NewDecoder(conn).Decode(&answer); err != nil {
		return nil, err
	}
	var selected [][]R
	for _, r := range answer.Result {
		if r.Error == "timed out" {
			return nil, ErrChanged
		} else if r.Error != "" {
			return nil, fmt.Errorf("the database refused: %s: %s", r.Error, r.Details)
		}
		selected = append(selected, r.Rows)
	}
	if len(selected) != len(operations) {
		return nil, fmt.Errorf("the database refused: %v", answer.Error)
	}
	return selected, nil
}

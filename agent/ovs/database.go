package ovs

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"time"
)

// patience is how long the database or ovs-vswitchd may take to answer, as on the OpenFlow socket.
const patience = 30 * time.Second

// database is the path of an OVSDB socket. Its protocol is that of RFC 7047.
type database string

type (
	operation map[string]any
	// condition is a column, a comparison and a value.
	condition [3]any
	row       struct {
		Name        string
		Target      string
		Type        optionalText
		Ofport      uint16
		MTU         optional
		MTURequest  optional `json:"mtu_request"`
		LinkResets  optional `json:"link_resets"`
		ID          uuids    `json:"_uuid"`
		BFD         textMap
		Protected   bool
		Status      textMap
		RSTPStatus  textMap `json:"rstp_status"`
		Controller  uuids
		Ports       uuids
		Interfaces  uuids
		OtherConfig textMap `json:"other_config"`
		ExternalIDs textMap `json:"external_ids"`
	}
	// uuids is a column that names rows.
	uuids []string
	// textMap is a column that maps text to text.
	textMap map[string]string
	// optional and optionalText are columns that may have no value, which is read as zero.
	optional     int
	optionalText string
)

func (r *row) id() string { return strings.Join(r.ID, "") }

// unset is the value of an optional column that has none.
var unset = []any{"set", []any{}}

// pair is a map with one key.
func pair(key, value string) textMap { return textMap{key: value} }

// UnmarshalJSON reads a set, which if it has one member is written as that alone.
func (u *uuids) UnmarshalJSON(b []byte) error {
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

func (m *textMap) UnmarshalJSON(b []byte) error {
	var pairs [][2]string
	err := json.Unmarshal(b, &[2]any{new(string), &pairs})
	*m = textMap{}
	for _, p := range pairs {
		(*m)[p[0]] = p[1]
	}
	return err
}

func (m textMap) MarshalJSON() ([]byte, error) {
	pairs := make([][2]string, 0, len(m))
	for key, value := range m {
		pairs = append(pairs, [2]string{key, value})
	}
	return json.Marshal([]any{"map", pairs})
}

func (o *optional) UnmarshalJSON(b []byte) error { return unmarshalOptional(b, (*int)(o)) }

func (o *optionalText) UnmarshalJSON(b []byte) error { return unmarshalOptional(b, (*string)(o)) }

func unmarshalOptional(b []byte, value any) error {
	if b[0] == '[' { // Only the empty set is written so.
		return nil
	}
	return json.Unmarshal(b, value)
}

// selection asks for the rows of a table that meet all the conditions.
func selection(table string, where ...condition) operation {
	return operation{"op": "select", "table": table, "where": append([]condition{}, where...)}
}

// with keeps a selection to some columns.
func (o operation) with(columns ...string) operation {
	o["columns"] = columns
	return o
}

// transact carries out all the operations or none, and returns the rows that each selected.
func (d database) transact(ctx context.Context, operations ...operation) ([][]row, error) {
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
			Rows           []row
			Error, Details string
		}
	}
	if err := json.NewDecoder(conn).Decode(&answer); err != nil {
		return nil, err
	}
	var selected [][]row
	for _, r := range answer.Result {
		if r.Error != "" {
			return nil, fmt.Errorf("the database refused: %s: %s", r.Error, r.Details)
		}
		selected = append(selected, r.Rows)
	}
	if len(selected) != len(operations) {
		return nil, fmt.Errorf("the database refused: %v", answer.Error)
	}
	return selected, nil
}

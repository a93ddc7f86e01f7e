package ovsdb

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
)

// Watch calls changed once it has begun, and again after each change of some columns, which are by table. It returns when ctx or the
// connection ends. It keeps no copy of the rows, so what a caller then selects is never older than its own last write.
func (d Database) Watch(ctx context.Context, columns map[string][]string, changed func()) error {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", string(d))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	tables := map[string]any{}
	for table, names := range columns {
		tables[table] = map[string]any{"columns": names, "select": map[string]bool{"initial": false}}
	}
	in, out := json.NewDecoder(conn), json.NewEncoder(conn)
	err = out.Encode(map[string]any{"id": 1, "method": "monitor", "params": []any{"Open_vSwitch", nil, tables}})
	for err == nil {
		var m struct {
			Method    string
			Params    json.RawMessage
			ID, Error any
		}
		switch err = in.Decode(&m); {
		case err != nil:
		case m.Error != nil:
			err = fmt.Errorf("the database refused: %v", m.Error)
		case m.Method == "echo":
			err = out.Encode(map[string]any{"id": m.ID, "result": m.Params, "error": nil})
		default:
			changed()
		}
	}
	return err
}

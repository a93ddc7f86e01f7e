package layout

import (
	"context"
	"strconv"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
)

// serialKey is among the external_ids of Cairn's bridge, which neither ovs-vswitchd nor [Switch.Watch] follows.
const serialKey = "cairn-state"

// StateSerial returns what [Switch.KeepStateSerial] was last given, or 0.
func (sw Switch) StateSerial(ctx context.Context) (uint64, error) {
	found, err := sw.Database.Transact(ctx, ovsdb.Select("Bridge", ovsdb.Named(Bridge)).With("external_ids"))
	if err != nil || len(found[0]) == 0 {
		return 0, err
	}
	serial, _ := strconv.ParseUint(found[0][0].ExternalIDs[serialKey], 10, 63) // It may have none.
	return serial, nil
}

// KeepStateSerial records how far the agent's state has come, so that no earlier one is believed.
func (sw Switch) KeepStateSerial(ctx context.Context, serial uint64) error {
	_, err := sw.Database.Transact(ctx,
		ovsdb.Mutate("Bridge", "external_ids", "delete", ovsdb.Set(serialKey), ovsdb.Named(Bridge)),
		ovsdb.Mutate("Bridge", "external_ids", "insert", ovsdb.Pair(serialKey, strconv.FormatUint(serial, 10)), ovsdb.Named(Bridge)))
	return err
}

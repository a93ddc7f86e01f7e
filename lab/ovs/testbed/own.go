package testbed

import (
	"cmp"
	"context"
	"path/filepath"
)

// Folder returns the one that has the switch's sockets.
func (b *Bridge) Folder() string { return filepath.Dir(b.Socket()) }

// RestartDatabase kills the database's server, and starts another.
func (b *Bridge) RestartDatabase() (err error) {
	kill(b.database)
	b.database, err = b.daemon("ovsdb-server --remote=punix:db.sock")
	return err
}

// CableFilters makes the veth pairs that lead to the filters' bridges, if the datapath is the kernel's.
func (b *Bridge) CableFilters(ctx context.Context, pairs [][2]string) (err error) {
	if InUserSpace() {
		return nil
	}
	for _, pair := range pairs {
		err = cmp.Or(err, Wire(ctx, b.Space, pair[0], b.Space, pair[1]))
		for _, name := range pair {
			err = cmp.Or(err, b.Exec(ctx, "ip link set dev %s addrgenmode none mtu 65535", name), b.Exec(ctx, "ip link set dev %s up", name))
		}
	}
	return err
}

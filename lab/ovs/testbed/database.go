package testbed

import "path/filepath"

// Folder returns the one that has the switch's sockets.
func (b *Bridge) Folder() string { return filepath.Dir(b.Socket()) }

// RestartDatabase kills the database's server, and starts another.
func (b *Bridge) RestartDatabase() (err error) {
	kill(b.database)
	b.database, err = b.daemon("ovsdb-server --remote=punix:db.sock")
	return err
}

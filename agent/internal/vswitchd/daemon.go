// Package vswitchd gives commands to the forwarding daemon of Open vSwitch, and keeps its cache true to its flows.
package vswitchd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// patience is how long the daemon may take to answer, as on the OpenFlow socket.
const patience = 30 * time.Second

// controlSockets matches the name that ovs-vswitchd gives its control socket, with or without its process id.
const controlSockets = "ovs-vswitchd*.ctl"

// Daemon is the folder in which ovs-vswitchd has its sockets.
type Daemon string

// command is the words that ovs-appctl would be given.
type command []string

// Answers says why the daemon takes no commands.
func (d Daemon) Answers(ctx context.Context) error { return d.run(ctx, command{"version"}) }

func (d Daemon) pattern() string { return filepath.Join(string(d), controlSockets) }

// Dial connects to the control socket. It passes over those that daemons which crashed have left.
func (d Daemon) Dial(ctx context.Context) (*net.UnixConn, error) {
	names, _ := fs.Glob(os.DirFS(string(d)), controlSockets) // Only a bad pattern is an error.
	failures := []error{fmt.Errorf("no control socket of ovs-vswitchd answers; it, or a link to it, must be at %s", d.pattern())}
	for _, name := range names {
		conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Name: filepath.Join(string(d), name), Net: "unix"})
		if err == nil {
			return conn, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// run has commands carried out in order. They are sent at once, so that the daemon turns to nothing else between them.
func (d Daemon) run(ctx context.Context, commands ...command) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := d.Dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()

	var requests []byte
	for id, c := range commands {
		request, _ := json.Marshal(map[string]any{"id": id, "method": c[0], "params": c[1:]}) // It never fails.
		requests = append(requests, request...)
	}
	if _, err := conn.Write(requests); err != nil {
		return err
	}
	answers := json.NewDecoder(conn)
	for _, c := range commands {
		var answer struct{ Error string }
		if err := answers.Decode(&answer); err != nil {
			return fmt.Errorf("%s: %w", c[0], err)
		}
		if answer.Error != "" {
			return fmt.Errorf("%s: %s", c[0], strings.TrimSpace(answer.Error))
		}
	}
	return nil
}

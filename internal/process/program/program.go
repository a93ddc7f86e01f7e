// Package program is what the main functions of Cairn's programs share.
package program

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/process/logqueue"
)

// Main runs a command under a context that ends at an interrupt, and exits with 1 if it fails.
func Main(root *cobra.Command) {
	signal.Ignore(syscall.SIGPIPE) // Otherwise a log whose reader has gone would end the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second interrupt ends the process at once, which loses nothing that was saved.
	context.AfterFunc(ctx, stop)
	if _, err := Execute(ctx, root); err != nil {
		time.AfterFunc(logqueue.Farewell, func() { os.Exit(1) }) // The reader may have stalled.
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}

// Release returns the version of the module that the program was built from.
func Release() string {
	info, _ := debug.ReadBuildInfo() // A program built from a module always has it.
	return info.Main.Version
}

// Version returns the release, and what it was built with and for.
func Version() string {
	return fmt.Sprintf("%s %s %s/%s", Release(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

package program

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/process/logqueue"
)

// LogFlags adds the flags of a server's log. The function that it returns opens that log, which never
// waits for its reader, and makes it the default one.
func LogFlags(cmd *cobra.Command) func() (log *slog.Logger, closeLog func()) {
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `LEVEL` to log: debug, info, warn or error")
	asJSON := cmd.Flags().Bool("log-json", false, "log JSON, not key=value text")
	return func() (*slog.Logger, func()) {
		log, closeLog := logqueue.Open(cmd.ErrOrStderr(), func(w io.Writer) slog.Handler {
			options := &slog.HandlerOptions{Level: level}
			if *asJSON {
				return slog.NewJSONHandler(w, options)
			}
			return slog.NewTextHandler(w, options)
		})
		slog.SetDefault(log)
		return log, closeLog
	}
}

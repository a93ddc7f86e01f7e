package controller

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
)

// saveAgain is the wait after a failure to save the trust file.
const saveAgain = 5 * time.Second

// keepTrust saves the trust file at each new roster, so that a controller that loses its data folder still knows who
// its peers are. The log has the roster too, so nothing waits for this, and a failure ends nothing: it would
// come to all controllers at the same moment.
func (c *controller) keepTrust(ctx context.Context) error {
	retry := time.After(0) // A controller that has moved may start from a newer roster than its file's.
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-c.newRoster:
		case <-retry:
		}
		retry = nil
		lineage := c.lineage.Load()
		if saved, err := config.ReadTrust(c.config.Trust); err == nil && saved.Roster().Epoch >= lineage.Roster().Epoch {
			continue
		}
		if err := config.SaveTrust(c.config.Trust, lineage); err != nil {
			c.log.Error("cannot save the new membership in the trust file", "error", err)
			retry = time.After(saveAgain)
		}
	}
	return nil
}

package lanes

import (
	"os"
	"time"
)

// Trial reads a setting of the trial of cadences.
func Trial(name string, usual time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return usual
}

var TrialTick, TrialRide = Trial("TICK", 2100*time.Microsecond), Trial("RIDE", 0)

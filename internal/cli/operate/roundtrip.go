package operate

import (
	"errors"
	"time"

	"github.com/spf13/pflag"
)

func roundTripFlag(flags *pflag.FlagSet, to *time.Duration) {
	flags.Var((*positiveDuration)(to), "round-trip", "the longest round trip between controllers, which sets the leader's deadline; at most an eighth of the latency, and a twentieth until it is set")
}

type positiveDuration time.Duration

func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (*positiveDuration) Type() string { return "duration" }

func (d *positiveDuration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if *d = positiveDuration(parsed); err == nil && parsed <= 0 {
		return errors.New("it must be more than 0")
	}
	return err
}

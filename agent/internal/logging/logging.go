// Package logging writes what an agent observes to a log.
package logging

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// logger logs what an observer hears. Liars and neighbours can cause problems at will, so it logs
// only so many of those.
type logger struct {
	agent.Observer
	log     *slog.Logger
	limit   *rate.Limiter
	skipped int
	boot    uint64
}

// Observer returns one that logs, and passes all on to next, which may be nil.
func Observer(log *slog.Logger, next agent.Observer) agent.Observer {
	if next == nil {
		next = agent.NopObserver{}
	}
	return &logger{Observer: next, log: log, limit: rate.NewLimiter(rate.Every(time.Second), 20)}
}

func (l *logger) Saved(r agent.Receipt) {
	l.Observer.Saved(r)
	if r.Position.Boot != l.boot {
		l.boot = r.Position.Boot
		l.log.Info("the controllers have saved this agent's start", "boot", l.boot, "version", r.Version)
	}
	l.log.Debug("saved", "seq", r.Position.Seq, "version", r.Version, "home", r.Home)
}

func (l *logger) Refused(home agent.Controller, refusal *pb.ReportRefusal) {
	l.Observer.Refused(home, refusal)
	l.log.Debug("refused", "home", home, "seq", refusal.Seq, "reason", refusal.Reason, "detail", refusal.Detail)
}

func (l *logger) Problem(home agent.Controller, err error) {
	l.Observer.Problem(home, err)
	switch {
	case errors.Is(err, agent.ErrStolenKey):
		l.log.Error("replace this switch's key", "error", err)
	case l.limit.Allow():
		l.log.Warn("problem", "home", home, "error", err, "skipped", l.skipped)
		l.skipped = 0
	default:
		l.skipped++
	}
}

package drill

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"
)

// moment is a flag that holds seconds since 1970, or an RFC 3339 time.
type moment struct{ time.Time }

func (m *moment) Set(text string) (err error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 1e10 {
		m.Time = time.UnixMicro(int64(seconds * 1e6))
		return nil
	}
	if m.Time, err = time.Parse(time.RFC3339, text); err != nil {
		return fmt.Errorf("%q is neither seconds since 1970 nor a time such as 2030-01-02T15:04:05Z", text)
	}
	return nil
}

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

func (*moment) Type() string { return "time" }

// start is a flag for time 0 of a schedule. It holds a moment, or "-" for one that comes on standard input.
type start struct {
	given moment
	// zero may be read once known is closed.
	zero  moment
	known chan struct{}
}

func (s *start) Set(text string) error {
	if text == "-" {
		return nil
	}
	return s.given.Set(text)
}

func (s *start) String() string { return s.given.String() }
func (s *start) Type() string   { return s.given.Type() }

// listen reads time 0 unless it was given, and calls fail if none comes.
func (s *start) listen(in io.Reader, fail func(error)) {
	if s.zero, s.known = s.given, make(chan struct{}); !s.zero.IsZero() {
		close(s.known)
		return
	}
	go func() {
		lines := bufio.NewScanner(in)
		lines.Scan()
		if err := s.zero.Set(lines.Text()); err != nil {
			fail(fmt.Errorf("time 0 on standard input: %w", err))
			return
		}
		close(s.known)
	}()
}

func (s *start) await(ctx context.Context) (zero time.Time, known bool) {
	select {
	case <-s.known:
		return s.zero.Time, true
	case <-ctx.Done():
		return zero, false
	}
}

// since gives the time of the schedule as " at +1.5 s", or nothing while time 0 is unknown.
func (s *start) since() string {
	select {
	case <-s.known:
		return fmt.Sprintf(" at %+.1f s", time.Since(s.zero.Time).Seconds())
	default:
		return ""
	}
}

// Package lookup turns the records of a view into the API's answers.
//
// Each lookup is a fact.Query, so the same code runs on a server, which reads
// its tree and keeps the proofs, and in a client, which reads only the proofs.
package lookup

import (
	"errors"
	"fmt"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"

	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// ErrNotFound is wrapped by the error of a lookup of something that the view lacks.
var ErrNotFound = errors.New("not found")

// UnknownSwitch returns the error for a name that the plan does not list.
func UnknownSwitch(name string) error {
	return fmt.Errorf("%w: the plan has no switch named %.80q", ErrNotFound, name)
}

// Result is what a lookup found, or why it found nothing. Both are proved.
type Result[T any] struct {
	Value T
	Err   error
	// planned has the value's links for [Detailed] to complete, and rules the version's.
	planned []plannedLink
	rules   evidence.Rules
}

// Lookup gives the query for a version, whose time in microseconds decides
// which drains hold and which switches are silent.
type Lookup[T any] = func(now int64) fact.Query[T]

// Timeless returns the lookup of a query that does not depend on the time.
func Timeless[T any](q fact.Query[T]) Lookup[T] { return func(int64) fact.Query[T] { return q } }

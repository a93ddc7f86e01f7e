package change

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Objection is a refusal of a valid change that is most likely a slip. An operator who means it may overrule it.
type Objection struct {
	error
	// Harms names all that it objects to, though its text may list only a few. A harm has the same name each time that it is found.
	Harms []string
}

// objectf objects to one harm, whose text does not vary.
func objectf(format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	return Objection{err, []string{err.Error()}}
}

// objectTo objects to one kind of harm, which is done to each of some things. With none it returns nil.
func objectTo(kind string, things []string, format string, args ...any) error {
	if len(things) == 0 {
		return nil
	}
	o := Objection{error: fmt.Errorf(format, args...)}
	for _, thing := range things {
		o.Harms = append(o.Harms, kind+": "+thing)
	}
	return o
}

// IsObjection reports whether err is an Objection.
func IsObjection(err error) bool {
	_, is := errors.AsType[Objection](err)
	return is
}

// Together returns the first error that is no Objection. Failing that it returns one Objection that holds all the
// others, a line each.
func Together(errs ...error) error {
	var harms []string
	for _, err := range errs {
		o, is := errors.AsType[Objection](err)
		if err != nil && !is {
			return err
		}
		harms = append(harms, o.Harms...)
	}
	if all := errors.Join(errs...); all != nil {
		return Objection{all, harms}
	}
	return nil
}

// Unchecked makes an Objection of the failure of a check.
func Unchecked(err error) error {
	if err == nil || IsObjection(err) {
		return err
	}
	return objectTo("unchecked", []string{"the cluster"}, "a check could not be made: %w", err)
}

// Refusal is a reason not to send a valid change. Nobody may overrule it.
type Refusal struct{ error }

// some lists the first few of many things.
func some(things []string, separator string) string {
	const few = 8
	if len(things) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(things[:few], separator), len(things)-few)
	}
	return strings.Join(things, separator)
}

// Some lists the first few names, and counts the rest.
func Some(names []string) string { return some(names, ", ") }

// Beyond returns the things that are not among the known ones.
func Beyond(known, things []string) []string {
	known = slices.Sorted(slices.Values(known))
	return slices.DeleteFunc(slices.Clone(things), func(thing string) bool {
		_, found := slices.BinarySearch(known, thing)
		return found
	})
}

package evidence

import "fmt"

// Rules is a version of the rules by which entries are judged and applied. A view records the one that it is under.
//
// Every log starts under Rules1, and follows its plan: a block in which the plan names later rules begins with the
// entry that moves the view there. Code that differs between versions compares the Rules of the view, or of the plan
// if it has no view, with a version below.
type Rules uint8

// The versions. While a cluster is under earlier rules than its program knows, the program sends and stores only what
// the release of those rules can read. No version may change what Parse calls malformed, as that is proved with no view.
const (
	Rules1 Rules = 1 + iota
	Rules2
	Rules3
	Rules4
	Rules5

	// BaseRules are those of a plan that names none. Earlier ones serve only to replay stored blocks.
	BaseRules = Rules3
	// CurrentRules are the latest that this program knows. It founds clusters under them.
	CurrentRules = Rules5
)

// Entry returns the entry that moves a view to these rules. Nobody signs or sends it. Each voter puts it in
// the block itself, so the block's certificate shows that honest controllers know them.
func (r Rules) Entry() *Entry {
	e, _ := Parse(Wrap(KindRules, []byte{byte(r)})) // It is well-formed.
	return e
}

// Check returns a TooOldError unless this program knows the rules.
func (r Rules) Check() error { return r.Within(CurrentRules) }

// Within is Check for a program whose latest rules are known.
func (r Rules) Within(known Rules) error {
	if r > known {
		return TooOldError{r, known}
	}
	return nil
}

// TooOldError says that the view is under rules that came after this program. It is nobody's fault, and nothing is damaged.
type TooOldError struct{ Needs, Knows Rules }

func (e TooOldError) Error() string {
	return fmt.Sprintf("the view is under rules version %d, and this program knows only up to %d; install the release that the cluster runs", e.Needs, e.Knows)
}

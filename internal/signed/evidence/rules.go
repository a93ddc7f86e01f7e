package evidence

import "fmt"

// Rules is a version of the rules by which entries are judged and applied. A view records the one that it is under.
//
// Every log starts under Rules1. A program makes blocks under CurrentRules only, and so begins its first with
// the entry that moves the view there. Older rules serve only to replay stored blocks.
type Rules uint8

// The versions. To add one, raise transport.PeerProtocol too: controllers that connect must make the same blocks.
const (
	Rules1 Rules = 1 + iota
	Rules2
	Rules3

	CurrentRules = Rules3
)

// Entry returns the entry that moves a view to these rules. Nobody signs or sends it. Each voter puts it in
// the block itself, so the block's certificate shows that honest controllers know them.
func (r Rules) Entry() *Entry {
	e, _ := Parse(Wrap(KindRules, []byte{byte(r)})) // It is well-formed.
	return e
}

// Check returns a TooOldError unless this program knows the rules.
func (r Rules) Check() error {
	if r > CurrentRules {
		return TooOldError{r}
	}
	return nil
}

// TooOldError says that the view is under rules that came after this program. It is nobody's fault, and nothing is damaged.
type TooOldError struct{ Needs Rules }

func (e TooOldError) Error() string {
	return fmt.Sprintf("the view is under rules version %d, and this program knows only up to %d; install the release that the cluster runs", e.Needs, CurrentRules)
}

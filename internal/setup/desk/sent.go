package desk

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A change that a desk has sent may commit after its sender has died, and no reader's key can stop it. So the desk notes each sending first.

// NoteSent is for a change that is about to be sent.
func (f Folder) NoteSent(c *plan.Change) error {
	return store(f.beside("sent", c.Follows.Hash.String()+c.Digest().String()), nil)
}

// ForgetSent is for a plan that has been followed, so that no other change of it can commit.
func (f Folder) ForgetSent(follows plan.Revision) {
	sent, _ := f.Sent(follows)
	for digest := range sent {
		_ = os.Remove(f.beside("sent", follows.Hash.String()+digest)) // Nothing reads it again.
	}
}

// Sent returns when each change of a plan was last sent, by the text of its digest.
func (f Folder) Sent(follows plan.Revision) (map[string]time.Time, error) {
	files, err := os.ReadDir(f.beside("sent", ""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	sent := map[string]time.Time{}
	for _, file := range files {
		digest, ofPlan := strings.CutPrefix(file.Name(), follows.Hash.String())
		if info, err := file.Info(); err == nil && ofPlan {
			sent[digest] = info.ModTime()
		}
	}
	return sent, err
}
